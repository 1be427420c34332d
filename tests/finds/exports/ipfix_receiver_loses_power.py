#!/usr/bin/python3 -B
# bug: carter-6, slow
"""P224, docs/commands.md#export: a receiver that dies loses only what it had left unread for over 3 s.

A flow is sent for one second in twelve. The machine of the TCP receiver loses power 0.3 s after such a second's record
has reached it, before the record is read, and is back 6 s later. --control only kills the receiver, so that its
kernel resets the connection."""

import select
import socket
import subprocess
import time

from rig.fault_case import CONTROL, World, main
from rig.check_record import ipfix
from rig.fault_cluster import SOJOURN, sh


class Polls(World):
    def plan(self, t0, seconds):
        plan = super().plan(t0, seconds) + "F 0 17 0 1 1 11 20\n"
        return plan + "N -1 0 64 0 0 1 10.1.0.1 9 10.2.0.1 7001 0\nN 0 1 63 0 5000000 1000 10.1.0.1 9 10.2.0.1 7001 0\n"


def read(link, until):
    data = b""
    while time.time() < until:
        data += link.recv(1 << 16) if select.select([link], [], [], 0.05)[0] else b""
    return data


def play(case):
    server = socket.create_server(("127.0.0.1", 4739))
    server.settimeout(30)
    words = ["--to", "tcp://127.0.0.1:4739", "--follow", "--retry-interval", "1", "--start", str(case.t0)]
    subprocess.Popen([SOJOURN, "export", *words, *case.relay()], stderr=subprocess.DEVNULL)
    link = server.accept()[0]
    before = read(link, case.t0 + 10)
    if not select.select([link], [], [], 15)[0]:
        raise RuntimeError("no record came")
    time.sleep(0.3)
    if not CONTROL:
        sh("nft 'add table ip off; add chain ip off in { type filter hook input priority 0; }'")
        sh("nft 'add rule ip off in tcp sport 4739 drop; add rule ip off in tcp dport 4739 drop'")
    link.close()
    time.sleep(6)
    sh("nft flush ruleset")
    after = read(server.accept()[0], case.t0 + 33)
    got = {
        int.from_bytes(record[0, 152], "big") // 1000 - case.t0 for data in (before, after) for record in ipfix(data)
    }
    owed = {row["time"] - case.t0 for row in case.rows("flows", start=case.t0, end=case.t0 + 28, segment="end_to_end")}
    return owed <= got, f"seconds with a final row: {sorted(owed)}; seconds that the receiver got: {sorted(got)}"


world = Polls(sites=["south", "west"])
world.groups, world.senders = [], []
main(play, world)
