#!/usr/bin/python3 -B
# bug: cases-6
"""The carrier drops all that goes to one subnet. For the first seconds of the near capture, that loss is
`inconclusive`.

Options: --control (the near capture began 10 s earlier), --blinks (it did, and its tap is dark for 0.4 s in every
6), --cluster, --one-in N (1), --seed N. """
import sys

from rig.analyzed_taps import CONTROL, Taps, network, option, run, total, udp


def main():
    taps = Taps(34)
    taps.background()
    for n, time in enumerate(taps.times(100, 10)):
        taps.see("a-h", time, udp("10.1.3.3", "10.2.7.2", 42000, 5004, taps.random.randbytes(100), n))
    sees = (lambda time: time % 6 > 0.4) if "--blinks" in sys.argv else (lambda time: time >= 10)
    taps.frames["a-h"] = [frame for frame in taps.frames["a-h"] if CONTROL or sees(frame[0])]
    rows = taps.analyze(network(option("--one-in", 1)))
    got = total(rows, when=range(11, 30), dst_port=5004)
    hidden = [second - 10 for second in range(11, 30) if total(rows, when=[second], dst_port=5004)["unknown"]]
    return (
        got["sent"] > 30 and got["lost"] >= 0.99 * got["sent"],
        f"all were dropped; wan has {dict(got)}, with unknowns in seconds {hidden} of the outage",
    )


run(main)
