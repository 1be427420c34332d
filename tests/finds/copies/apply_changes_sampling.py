#!/usr/bin/python3 -B
# bug: porter-11, slow
"""The near tap has every frame twice, 8 ms apart. The WAN takes 4 ms and loses nothing. An `apply` changes
`key_epoch` (--rate: `one_in` from 16 to 1;
--watch: adds a watch). Copies that follow the change count as packets, and some are lost. --control: the tap makes
no copies."""
import sys

from rig.two_sites import CONTROL, Net, main, total

sys.argv.append("--live")


def body():
    change = (
        ("one_in = 16", "one_in = 1")
        if "--rate" in sys.argv
        else ("[[site]]", '[[watch]]\nname = "w"\ndst_port = 5000\n[[site]]')
        if "--watch" in sys.argv
        else None
    )
    n = Net(seconds=10, one_in=16 if change else 1)
    sent, _ = n.background("a-h1 b-h1", 2000, ms=4)
    n.background("b-h1 a-h1", ms=4)
    if not CONTROL:
        n.frames["a-h1"] += [(t + 0.008, frame) for t, frame in n.frames["a-h1"]]
    n.start()
    n.until(2)
    n.apply(*change or ("[sampling]\n", "[sampling]\nkey_epoch = 1\n"))
    rows = n.final_rows()
    got = total(rows)
    assert got["delivered"] > 500
    wrong = [
        d
        for r in rows
        if r["segment"] == "wan" and (d := r["delay_us"]) and d["error_bound"] and d["min"] + d["error_bound"] < 4000
    ]
    got = total(rows, flow=bool)
    return (
        got["lost"] or wrong or got["sent"] > sent,
        f"{sent} were sent, and all arrived after over 4,000 µs; wan says {got}; outside the bound: {wrong[:1]}",
    )


main(body)
