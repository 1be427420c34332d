"""For disk_cluster.py: running a case, reading rows, and comparing them with the traffic's truth."""

import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback

from rig import disk_cluster as rigs
from rig.disk_cluster import SOJOURN, Rig, sh

CONTROL = "--control" in sys.argv


def option(name, default):
    return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def say(*words):
    print(time.strftime("%T"), *words, flush=True)


def main(case, **settings):
    """`case(rig)` returns (the promise held, one line). KEEP=folder keeps the logs."""
    rigs.isolate()
    out, rig, code, line = os.environ.get("KEEP") or tempfile.mkdtemp(prefix="sojourn-"), None, 2, "the harness failed"
    try:
        rig = Rig(out, **settings)
        held, line = case(rig)
        code = 0 if held else 1
    except Exception:
        traceback.print_exc()
    finally:
        if rig:
            rig.close()
        if not os.environ.get("KEEP"):
            shutil.rmtree(out, ignore_errors=True)
    print(line, flush=True)
    os._exit(code)


def rows(rig, name, route="paths", **parameters):
    """Every page of an answer, and all that they name as unavailable. None if a request fails."""
    found, named = [], []
    for _ in range(2000):
        page = rig.get(name, route, 60, **parameters)
        if page is None:
            return None, named
        found += page["rows"]
        named += [one for one in page["unavailable"] if one not in named]
        if page["next"] is None:
            break
        parameters["cursor"] = page["next"]
    return found, named


def truth(rig, start, end):
    """(time, source, destination, segment, from) to (sent, delivered), for the seconds from `start` up to `end`."""
    sums = {}
    for line in subprocess.run(
        [*rig.tap_command(), "truth", str(end)], capture_output=True, text=True, check=True
    ).stdout.splitlines():
        second, src, dst, segment, entrance, _, sent, delivered = line.split()[:8]
        if start <= int(second) < end:
            old = sums.get(key := (int(second), src, dst, segment, entrance), (0, 0))
            sums[key] = (old[0] + int(sent), old[1] + int(delivered))
    return sums


def key_of(row):
    return row["time"], row["src_site"], row["dst_site"], row["segment"], row["from"]


def compare(rig, name, start, end):
    """The true rows of a period by what the collector says of them, as sorted seconds, and what it names as
    unavailable."""
    found, named = rows(rig, name, start=start, end=end)
    served = {key_of(row): row for row in found or []}
    kinds = {}
    for key, (sent, delivered) in truth(rig, start, end).items():
        row = served.get(key)
        kind = (
            "missing"
            if not row
            else "provisional"
            if row["state"] != "final"
            else "right"
            if (row["sent"], row["delivered"], row["lost"]) == (sent, delivered, sent - delivered)
            else "unknown"
            if row["unknown"]
            else "wrong"
        )
        kinds.setdefault(kind, []).append(key[0] - rig.t0)
        if kind in ("unknown", "wrong") and len(kinds[kind]) < 4 and name == "c1":
            say(kind, (sent, delivered), row)
    return {kind: sorted(seconds) for kind, seconds in kinds.items()}, named


def brief(kinds):
    return ", ".join(
        f"{len(seconds)} {kind}" + ("" if kind == "right" else f" (seconds {seconds[0]} to {seconds[-1]})")
        for kind, seconds in sorted(kinds.items())
    )


def apply(rig, text):
    rig.config.write_text(text)
    return sh(f"{SOJOURN} apply {rig.admin}").stdout.strip()


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))
