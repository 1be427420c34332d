#!/usr/bin/python3 -B
# bug: miller-16
"""As porter-11, but the near tap has every frame three times, 4 ms apart. The WAN takes 4 ms and loses nothing. An
`apply` changes `key_epoch`. Some copies count as packets, and are lost. --control: every frame twice."""
import sys

from rig.fragments_and_esp import rig


def body():
    n = rig.Net(seconds=10)
    sent, _ = n.background("a-h1 b-h1", 1500, ms=4)
    n.background("b-h1 a-h1", ms=4)
    lags = [0.008] if rig.CONTROL else [0.004, 0.008]
    n.frames["a-h1"] += [(t + lag, frame) for t, frame in n.frames["a-h1"] for lag in lags]
    n.start()
    n.until(2)
    n.apply("[sampling]\n", "[sampling]\nkey_epoch = 1\n")
    got = rig.total(n.final_rows(), flow=bool)
    assert got["delivered"] > 500
    return got["lost"] or got["sent"] > sent, f"{sent} were sent, and all arrived; wan says {got}"


sys.argv.append("--live")
rig.main(body)
