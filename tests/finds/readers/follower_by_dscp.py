#!/usr/bin/python3 -B
# bug: sums-1, slow
"""P219: the stream, and so `paths --follow`, ignores `by=dscp` for a reader that is up to date.

Live traffic has two classes. EF loses a fifth of its packets and class 0 none. The script follows it with
`paths --by dscp --follow`, and then asks `paths --by dscp` for the same seconds. The two must give the same rows.
--control follows the same seconds after they have all turned final.
"""

import json
import time

from rig.replayed_cluster import CONTROL, SOJOURN, Live, main, network, wait_for


def test(rig):
    rig.start(network({"north": {"north-h": "Blue"}, "ops": {"ops-h": "Blue"}}))
    count = [0]

    def tick(now, live):
        count[0] += 1
        live.send(now, "north-h", "ops-h", "10.1.0.1", "10.2.0.1")
        live.send(now, "north-h", "ops-h", "10.1.0.2", "10.2.0.2", dscp=46, lost=count[0] % 5 == 0)

    live = Live(rig, tick)
    wait_for(lambda: rig.get("paths", state="final")["rows"])
    start = int(time.time()) + 2
    end = start + 12
    asked = ["paths", "--dir", rig.dir, "--segment", "wan", "--by", "dscp", "--format", "jsonl", "--start", start]
    if CONTROL:
        time.sleep(end + 4 - time.time())
    with open(rig.folder / "followed", "w") as out:
        follower = rig.spawn([SOJOURN, *asked, "--follow"], stdout=out)
        time.sleep(max(end + 4 - time.time(), 3))
        follower.terminate()
        follower.wait()
    live.stop()

    def rows(text):
        found = [json.loads(line) for line in text.splitlines()]
        return {(row["time"], row.get("dscp")): (row["sent"], row["lost"]) for row in found if row["time"] < end}

    followed = rows((rig.folder / "followed").read_text())
    listed = rows(rig.cli(*asked, "--end", end, cluster=False).stdout)
    assert len(listed) == 24, listed
    classless = sum(dscp is None for _, dscp in followed)
    same = sum(followed.get(key) == value for key, value in listed.items())
    return (
        followed != listed,
        f"--follow gave {same} of the {len(listed)} rows of classes, and {classless} rows with no class",
    )


main(test)
