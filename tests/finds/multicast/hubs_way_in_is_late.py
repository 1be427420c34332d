#!/usr/bin/python3 -B
# bug: carter-1, slow
"""P69, P7, P6, P2: while data is late, a delay is not guessed, and a packet is not counted where it did not enter.

north sends a group over Red to hub, which is a receiver, and which sends it on over Blue to ops 5 ms later. hub-red
loses its uplink for 10 s, and a reader polls north to hub. --control cuts nothing."""

import time

from rig.fault_case import CONTROL, World, main


class SlowHub(World):
    def plan(self, t0, seconds):
        """The hub's links inside take 5 ms in place of 0.11."""
        lines = [line.split(" ") for line in super().plan(t0, seconds).splitlines()]
        for line in lines:
            if line[0] == "N" and line[2] == str(self.probes.index("hub-blue")) and line[5] == "110000":
                line[5] = "5000000"
        return "\n".join(map(" ".join, lines)) + "\n"


def play(case):
    pairs = [] if CONTROL else case.between(["hub-red"], case.collectors)
    ask = {"src_site": "north", "dst_site": "hub", "start": case.t0 + 2, "end": case.t0 + 14}
    case.until(4)
    case.cut(pairs)
    seen = []
    while time.time() < case.t0 + 14:
        seen += case.rows("paths", **ask)
        time.sleep(0.3)
    case.cut(pairs, False)
    case.final_through(14)
    final = case.rows("paths", **ask)
    most = max(row["delay_us"]["max"] + row["delay_us"]["error_bound"] for row in final if row["segment"] == "wan")
    slow = {
        row["time"]: delay
        for row in seen
        for delay in [row["delay_us"]]
        if row["segment"] == "wan" and delay and delay["error_bound"] and delay["min"] - delay["error_bound"] > most
    }
    entered = [
        sum({r["time"]: r["delivered"] for r in rows if (r["segment"], r["from"]) == ("ingress", "hub-blue")}.values())
        for rows in (seen, final)
    ]
    return not slow and entered[0] <= entered[1], (
        f"wan takes at most {most} us, and {len(slow)} seconds lay wholly above that {list(slow.values())[:1]}; "
        f"ingress from the hub's exit had {entered[0]} packets delivered, and in the end {entered[1]}"
    )


world = SlowHub(sites=["ops", "hub", "north"], rate=300)
world.groups = [("north", "239.3.3.3", ["hub", "ops"])]
world.senders = ["north"]
main(play, world)
