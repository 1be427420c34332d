#!/usr/bin/python3 -B
# bug: capture-12, slow
"""A probe on a healthy, busy tap is paused for 70 s, so its ring overflows. The rows blame the tap, with
`tap_silent` alone.

--control pauses it for 30 s. """
import signal
import time

from rig.veth_probes import CONTROL, main, network, reasons, total

PAUSE = 30 if CONTROL else 70


def test(rig):
    rig.up(network(16))
    rig.tap("near"), rig.tap("far")
    for probe, tap in (("a1", "near"), ("b1", "far")):
        rig.probe(probe, "--interface", tap, "--no-xdp")
        rig.await_log(probe, "reporting to")
    sender = rig.blast("near-in", "far-in", 1, 1, 2000, PAUSE + 12, 2)
    time.sleep(5)
    rig.probes["b1"].send_signal(signal.SIGSTOP)
    paused = int(time.time())
    time.sleep(PAUSE)
    rig.probes["b1"].send_signal(signal.SIGCONT)
    sender.wait()
    rows = rig.rows(paused + 6, paused + PAUSE - 4)
    wrong = [row for row in rows if "b1:tap_silent" in reasons([row]) and "b1:capture_drops" not in reasons([row])]
    return (
        bool(wrong) or total(rows)["lost"] > 0,
        f"{len(wrong)} of {len(rows)} seconds in the pause say tap_silent and not capture_drops",
    )


main(test)
