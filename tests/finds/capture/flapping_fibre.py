#!/usr/bin/python3 -B
# bug: thatcher-5, slow
"""The far probe reads an optical tap, one interface for each direction. The fibre of the arrivals flaps, 0.6 s on and
0.6 s off, and keeps its link. Nothing is dropped, and what it misses is lost. --control: the lane has no answers."""
import socket
import subprocess
import sys
import time

from rig.flapping_taps import CONTROL, Net, leaves, main, total


class TwoFibres(Net):
    def start_probe(self, name):
        if name != "b-h1":
            return super().start_probe(name)
        for port in "01":
            for words in f"add in{port} type veth peer name tap{port}", f"set in{port} up", f"set tap{port} up":
                subprocess.run(["ip", "link", *words.split()], check=True)
        command = next(one["command"] for one in self.cluster["probes"] if one["name"] == name)
        self.spawn(name, *command, "--no-xdp", "--interface", "tap0", "--interface", "tap1")

    def feed(self, name):
        if name != "b-h1":
            return super().feed(name)
        ports = [socket.socket(socket.AF_PACKET, socket.SOCK_RAW) for _ in range(2)]
        for number, port in enumerate(ports):
            port.bind((f"in{number}", 0))
        for t, frame in sorted(self.frames[name]):
            if leaves(frame) or t % 1.2 < 0.6:
                time.sleep(max(0, self.t0 + t - time.time()))
                ports[leaves(frame)].send(frame)


def body():
    n = TwoFibres(seconds=20)
    n.background("a-h1 b-h1", pps=300, start=-3)
    if not CONTROL:
        n.background("b-h1 a-h1", pps=300, start=-3)
    got = total([row for row in n.rows() if 6 <= row["time"] - n.t0 < 18])
    assert got["delivered"] > 1500
    return got["lost"], f"every packet arrived; wan says {got}"


sys.argv.append("--live")
main(body)
