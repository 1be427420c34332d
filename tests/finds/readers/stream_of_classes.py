#!/usr/bin/python3 -B
# bug: chaos-1, slow
"""P111, P219: the stream with by=dscp must give each final class row once.
It is followed live for 12 s. --control reads the same seconds from the same stream once they are all final."""
import time
from rig.fault_case import CONTROL, World, main


def play(case):
    ask = dict(by="dscp", segment="wan", start=case.t0 + 1, end=case.t0 + 13)

    def name(row):
        return (row["time"], row["src_site"], row["from"], row.get("dscp", "no class"), row["sent"])

    if CONTROL:
        case.final_through(13)
    got, cursor, quiet = [], {}, 0
    while quiet < 3:
        page = case.get("c1", "stream", wait=1, **ask, **cursor)
        got, cursor = got + [name(row) for row in page["rows"]], {"cursor": page["next"]}
        quiet = quiet + 1 if not page["rows"] and time.time() > case.t0 + 17 else 0
    case.final_through(13)
    owed = [name(row) for row in case.rows("paths", **ask)]
    return len(owed) >= 48 and sorted(got, key=str) == sorted(owed, key=str), (
        f"/paths has {len(owed)} class rows; the stream skipped {len(set(owed) - set(got))}, and gave "
        f"{sum(x[3] == 'no class' for x in got)} rows of whole paths"
    )


main(play, World(sites=["ops", "south"], rate=300))
