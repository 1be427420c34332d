#!/usr/bin/python3 -B
# bug: delays-4, slow
"""North and south talk to ops. Their sources say that they are good to 400 µs, and that of ops to 3 µs. The only
bad_clock incident blames ops.
--control: south's source is good."""
from rig.clocked_wan import CONTROL, Net, main


def body():
    bad = ["north-red"] if CONTROL else ["north-red", "south-red"]
    n = Net({"north": [], "south": [], "ops": []}, "north-red south-red ops-red", default="file", seconds=25)
    for name in bad:
        n.reading[name] = lambda t: (0, 400e-6)
    n.both_ways("north-red ops-red")
    n.both_ways("south-red ops-red")
    n.live()
    named = [[name for name in n.frames if name in i["summary"]] for i in n.incidents("--kind", "bad_clock")]
    return (
        any(not set(names) & set(bad) for names in named) or not set(bad) <= set(sum(named, [])),
        f"the poor clocks are {' and '.join(bad)}, and bad_clock incidents name: "
        f"{'; '.join(map(' or '.join, named)) or 'none'}",
    )


main(body)
