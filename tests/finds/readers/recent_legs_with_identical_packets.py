#!/usr/bin/python3 -B
# bug: lockman-10, slow
"""P34, P108, P279: a second that is not final has a provisional row, or the answer names it.

north, which may use a hub, sends identical packets straight to ops, ten a second. Nothing fails.
--control: the packets are numbered.
"""

import random
import time

from rig.replayed_cluster import CONTROL, Live, datagram, main, network


def test(rig):
    text = network({name: {f"{name}-blue": "Blue"} for name in ("north", "ops", "hub")})
    text = text.replace("matching.loss_wait_ms = 500\n", "")
    rig.start(text.replace('name = "north"\n', 'name = "north"\nvia = ["hub"]\n'))
    luck, began = random.Random(1), int(time.time())

    def tick(now, live):
        if luck.random() < 0.2:
            for source, near, far in (1, "north-blue", "ops-blue"), (2, "ops-blue", "north-blue"):
                ends, number = (f"10.{source}.0.1", f"10.{3 - source}.0.1"), int(now * 1000) * CONTROL
                live.see(near, now, datagram(*ends, 7001, number))
                live.see(far, now + 0.01 + luck.random() / 4000, datagram(*ends, 7001, number, ttl=63))

    Live(rig, tick)
    time.sleep(12)
    answers = []
    while (now := time.time()) < began + 35:
        page = rig.get("paths", start=int(now) - 8, end=int(now), src_site="north", segment="leg")
        answers.append((now, {row["time"] for row in page["rows"]}, page["unavailable"]))
        time.sleep(0.1)
    time.sleep(8)
    rows = rig.pages(start=began, src_site="north", segment="leg", state="final")[0]
    busy = {row["time"] for row in rows if row["sent"]}
    assert len(busy) > 20, "too few rows"
    ages = [
        [now - second - 1 for second in busy - seconds if int(now) - 8 <= second < now - 3]
        for now, seconds, unavailable in answers
        if not unavailable
    ]
    short = [max(some) for some in ages if some]
    saw = f"{len(short)} of {len(answers)} answers name nothing, yet lack a second that had traffic and had ended"
    return len(short) > 5, f"{saw} 2 s to {max(short, default=2):.1f} s before"


main(test)
