#!/usr/bin/python3 -B
# bug: porter-6
"""Two named carriers' routers share a switch. For 200 ms it floods Blue's frames, as after a topology change, so
Red's tap sees them too, 10 µs later and addressed to Blue's router. Each is delivered on Blue, and also sent and
lost on Red. --control: no flooding. --live: a cluster."""
from rig.two_sites import CONTROL, Net, addr, main, total


def body():
    n = Net("a-h1 a-h2 b-h1 b-h2", seconds=12, carriers={"a-h1": "Blue", "b-h1": "Blue", "a-h2": "Red", "b-h2": "Red"})
    sent = [
        n.background(way, 300, port=port)[0]
        for port, way in enumerate(("a-h1 b-h1", "a-h2 b-h2", "b-h1 a-h1", "b-h2 a-h2"), 5000)
    ]
    n.frames["a-h2"] = [(t, b"\2\0\0\0\0\x09" + frame[6:]) for t, frame in n.frames["a-h2"]]
    if not CONTROL:
        n.frames["a-h2"] += [
            (t + 1e-5, frame) for t, frame in n.frames["a-h1"] if frame[26:30] == addr("10.1.0.10") and 8 < t < 8.2
        ]
    got = total(n.rows())
    assert got["delivered"] > 1000
    return got["lost"], f"{sum(sent[:2])} were sent, and none was lost; wan says {got}"


main(body)
