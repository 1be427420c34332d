"""Holds the `packets` of path rows against the truth."""

import collections
import subprocess


def miscounted(case, seconds):
    """(path, second, told, true) for each final row that has another count than the truth, and gives no reason."""
    case.final_through(seconds)
    end, true = case.t0 + seconds, collections.Counter()
    for line in subprocess.check_output([*case.tap_command(), "truth", str(end)], text=True).splitlines():
        label, second, sent, *_ = map(int, line.split())
        true[tuple(case.world.labels[label][:4]), second] += sent
    return [
        (path, row["time"] - case.t0, row["packets"], true[path, row["time"]])
        for row in case.rows("paths", start=case.t0 + 1, end=end)
        for path in [tuple(row[name] for name in ("src_site", "dst_site", "segment", "from"))]
        if row["packets"] not in (None, true[path, row["time"]]) and not row["unknown_because"]
    ]
