#!/usr/bin/python3 -B
# bug: roles-2, slow
"""a -> b is down for 5 s. b -> a loses its usual 5% and is never down. The control has no usual loss."""
import json

from rig.live_cluster import BEGAN, CONTROL, Rig, main, mesh, say, wait_for


def test(folder):
    file, flows = mesh(["a", "b"])
    down = range(int(BEGAN) + 14, int(BEGAN) + 19)

    def usual(n):
        return n == 7 and not CONTROL

    flows[0].reach = lambda second, n: 1 if usual(n) or second in down else None
    flows[1].reach = lambda second, n: 1 if usual(n) else None
    rig = Rig(folder, file, flows, bundles=True)
    rig.launch()
    wait_for(lambda: rig.final(start=down.stop + 20, end=down.stop + 100)[0], 70, "later rows")
    back = [row["lost"] for row in rig.final(segment="wan", src_site="b")[0]]
    outages = [one for one in rig.get("incidents")["incidents"] if one["kind"] == "outage"]
    say(json.dumps([{k: v for k, v in one.items() if k != "flows"} for one in outages])[:1200])
    held = bool(outages) and not any("both ways" in one["summary"] or one["direction"] == "both" for one in outages)
    counts = [(one["sent"], one["lost"]) for one in outages]
    windows = [rig.final(segment="wan", start=one["counted_start"], end=one["counted_end"])[0] for one in outages]
    truths = [(sum(row["sent"] for row in rows), sum(row["lost"] for row in rows)) for rows in windows]
    held &= all(count[0] <= truth[0] and count[1] <= truth[1] for count, truth in zip(counts, truths))
    return held, (
        f"b -> a never lost over {max(back)} of 20 in a second; the incidents say "
        f"{[one['summary'] for one in outages]}, "
        f"with sent and lost {counts}, where all rows of the counted time have {truths}"
    )


main(test)
