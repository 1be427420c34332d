#!/usr/bin/python3 -B
# bug: mason-14, slow
"""The far probe has two interfaces. One has the lane, which loses a fifth of its packets. The other has unrelated
bursts, 0.3 s on and 0.3 s off. Much of the loss is `inconclusive`. --control: the other traffic is steady."""
import socket
import subprocess
import sys
import time

from rig.steady_lanes import CONTROL, Net, carry, main, total, udp


class TwoPorts(Net):
    other = []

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
        for t, frame, number in sorted([(*one, 0) for one in self.frames[name]] + [(*one, 1) for one in self.other]):
            time.sleep(max(0, self.t0 + t - time.time()))
            ports[number].send(frame)


def body():
    n = TwoPorts(seconds=20)
    for k, t in enumerate(n.times(500, start=-2, end=25)):
        if CONTROL or t % 0.6 < 0.3:
            n.see("b-h1", t, udp("198.51.100.9", "10.2.0.77", 443, 50000, n.random.randbytes(64), ident=k))
            n.other.append(n.frames["b-h1"].pop())
    for k, t in enumerate(n.times(500)):
        packet = "10.1.0.10", "10.2.0.10", 20000 + k % 4, 5000, n.random.randbytes(64)
        carry(n, t, "a-h1 b-h1" if k % 5 else "a-h1", *packet, ident=k)
    got = total([row for row in n.rows() if 8 <= row["time"] - n.t0 < 18])
    assert got["delivered"] > 3500
    return got["lost"] < 0.9 * got["sent"] / 5, f"a fifth were dropped; wan says {got}"


sys.argv.append("--live")
main(body)
