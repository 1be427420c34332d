#!/usr/bin/python3 -B
# bug: capture-7, slow
"""Telemetry sends two datagrams back to back, twice a second. They have no checksum and differ only after 300 bytes.

Beside it runs an antenna stream of 5,000 datagrams a second, also with no checksum. Both probes use XDP. The network
loses every fifth telemetry datagram. --control gives --no-xdp, and --alone keeps XDP and gives the stream checksums.
"""
import collections
import random
import sys
import time

from rig.veth_probes import CONTROL, Flow, frame, main, network, plain, reasons, total, udp


def test(rig):
    rig.up(network(16, more='[[watch]]\nname = "telemetry"\ndst_port = 7000\n'))
    rig.tap("near"), rig.tap("far")
    for probe, tap in (("a1", "near"), ("b1", "far")):
        rig.probe(probe, "--interface", tap, *(["--no-xdp"] if CONTROL else []))
        rig.await_log(probe, "reporting to")
    front = random.randbytes(300)

    def make(n):
        return (
            n,
            [frame(udp("10.1.0.1", "10.2.0.1", 7000, 7000, front + random.randbytes(100), 0, "none")) for _ in "12"],
        )

    def leave(pair):
        return [rig.show(["near"], data) for data in pair[1]]

    lost = collections.Counter()

    def arrive(pair):
        for index, data in enumerate(pair[1]):
            if (2 * pair[0] + index) % 5 == 0:
                lost[int(time.time() - 0.01)] += 1
            else:
                rig.show(["far"], data)

    check = "true" if "--alone" in sys.argv else "none"

    def antenna(n):
        return frame(udp("10.1.0.2", "10.2.0.2", 4991, 4991, random.randbytes(400), n, check))

    telemetry = Flow("telemetry", make, 2, [leave], [arrive], begin=1)
    start = rig.play(
        [
            telemetry,
            Flow("antenna", antenna, 5000, ["near"], ["far"]),
            Flow("back", plain("10.2.0.1", "10.1.0.1", 5000), 100, ["far"], ["near"]),
        ],
        35,
    )
    rows = rig.rows(start + 10, start + 30, "flows", more="&src=10.1.0.1")
    got, seconds = total(rows), range(start + 10, start + 30)
    sent, gone = 2 * sum(telemetry.sent[s] for s in seconds), sum(lost[s] for s in seconds)
    wrong = abs(got["sent"] - sent) > 2 or abs(got["lost"] - gone) > 1
    return wrong, f"{sent} distinct datagrams were sent and {gone} lost; final rows say {got}, {reasons(rows)}"


main(test)
