#!/usr/bin/python3 -B
# bug: chaos-3, slow
"""P69, P7, P6, P178: a leg's delay must lie within its error bound, and must not be guessed while data is late. The
hub's probes lose their uplink for 10 s, and a reader polls the first leg of north to ops. --control cuts
nothing."""
import time
from rig.fault_case import CONTROL, World, main


def play(case):
    pairs = [] if CONTROL else case.between([p for p in case.probes if p.startswith("hub")], case.collectors)
    ask = {
        "src_site": "north",
        "dst_site": "ops",
        "segment": "leg",
        "from": "north-red",
        "start": case.t0 + 2,
        "end": case.t0 + 14,
    }
    case.until(4)
    case.cut(pairs)
    seen = []
    while time.time() < case.t0 + 14:
        seen += case.rows("paths", **ask)
        time.sleep(0.3)
    case.cut(pairs, False)
    case.final_through(14)
    final = [row["delay_us"] for row in case.rows("paths", **ask)]
    low, high = min(d["min"] - d["error_bound"] for d in final), max(d["max"] + d["error_bound"] for d in final)
    if len(final) != 12 or high - low > 500:  # The link's jitter is 300 us.
        return False, f"{len(final)} final rows, with delays from {low} to {high} us"
    wrong = {
        row["time"]: d
        for row in seen
        for d in [row["delay_us"]]
        if d and d["error_bound"] is not None and d["max"] - d["error_bound"] > high
    }
    worst = max(wrong.values(), key=lambda d: d["p50"], default=None)
    return bool(seen) and not wrong, (
        f"the leg truly takes at most {high / 1000:.2f} ms; {len(wrong)} seconds were shown " "beyond their bound"
    ) + (
        f', such as a median of {worst["p50"] / 1000:.2f} ms within {worst["error_bound"]} us, '
        f'degraded={worst["degraded"]}'
        if worst
        else ""
    )


main(play, World(sites=["ops", "hub", "north"], rate=300))
