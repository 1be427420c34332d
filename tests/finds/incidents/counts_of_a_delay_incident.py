#!/usr/bin/python3 -B
# bug: chaos-7, slow
"""P129, docs/incidents.md: an incident's sent and lost are its paths' samples from counted_start to counted_end.
A path gets 25 ms slower for 6 s, during a burst of its traffic. --control plants 15% loss in place of the delay."""
from rig.fault_case import CONTROL, World, main


class Bursty(World):
    def plan(self, t0, seconds):
        """The first flow is twenty times as fast, and sends for 20 s in every 60."""
        lines = super().plan(t0, seconds).split("\n")
        first = next(i for i, line in enumerate(lines) if line.startswith("F"))
        lines[first] = "F 0 17 0 0 20 40 3000"
        return "\n".join("L %s 20" % line.split()[1] if line.startswith("L") else line for line in lines)


def play(case):
    seen = []
    for second in (28, 50):
        case.final_through(second)
        found = [
            x
            for x in case.get("c1", "incidents", start=case.t0, end=case.t0 + 28)["incidents"]
            if x["kind"] in ("delay", "loss") and not x["ongoing"]
        ]
        if len(found) != 1:
            return False, f"{len(found)} finished incidents"
        rows = case.rows(
            "paths", src_site="ops", segment="wan", start=found[0]["counted_start"], end=found[0]["counted_end"]
        )
        seen.append(([found[0][k] for k in ("sent", "lost")], [sum(row[k] for row in rows) for k in ("sent", "lost")]))
    return (
        all(said in (true, [None, None]) for said, true in seen),
        f"the finished incident had [sent, lost] of {seen[0][0]}, and 22 s later {seen[1][0]}; its final rows "
        f"have {seen[1][1]}",
    )


world = Bursty(sites=["ops", "south"], rate=300)
world.spells = [("ops-blue", "south-blue", 12, 6, *((1500, 0) if CONTROL else (0, 25)))]
main(play, world)
