#!/usr/bin/python3 -B
# bug: glazier-1, slow
"""P130, P184: a leg whose delay rises has an incident that names its carrier.

north -Red- hub -Blue- ops. For one second the traffic goes direct on Red. A minute later Red's leg to the hub rises
from 10 to 60 ms for 20 s, while the tap at ops is blind. --control: nothing goes direct.
"""


from rig.clocked_wan import CONTROL, Net, main, timed


def body():
    n = Net(
        {"north": ["hub"], "hub": [], "ops": []},
        "north-red hub-red hub-blue ops-blue ops-red",
        seconds=120,
    )
    n.ms = {("north-red", "hub-red"): lambda t: 60 if 70 < t < 90 else 10}
    n.flow(lambda t: "north-red ops-red" if 10 < t < 11 and not CONTROL else "north-red hub-red hub-blue ops-blue")
    n.frames["ops-blue"] = [frame for frame in n.frames["ops-blue"] if not 65 < frame[0] < 95]
    rows = [row for row in n.replay() if row["from"] == "north-red"]
    before, during = (timed(rows, segment="leg", time=n.t0 + t)[0]["p50"] / 1000 for t in (50, 80))
    assert during > before + 45, (before, during)
    found = [i["summary"] for i in n.incidents() if i["kind"] == "delay" and i["carrier"] == "Red"]
    return not found, f"Red's leg rose from {before:.0f} to {during:.0f} ms for 20 s; its delay incidents: {found}"


main(body)
