#!/usr/bin/python3 -B
# bug: sums-10, slow
"""P224: `export --step` of a past period exits 0 with its rows left out, while etcd is away.

etcd is paused, and 20 s of healthy traffic pass. They are then exported with `--step 10s`.
--control exports their seconds.
"""

import os
import signal
import time

from rig.replayed_cluster import CONTROL, Live, main, network, wait_for


def test(rig):
    rig.start(network({"north": {"n": "Blue"}, "ops": {"o": "Blue"}}), 3)
    live = Live(rig, lambda now, feed: feed.send(now, "n", "o", "10.1.0.1", "10.2.0.1"))
    wait_for(lambda: len(rig.get("paths", state="final", segment="wan", src_site="north")["rows"]) > 5)
    for member in rig.etcd:
        os.kill(member["pid"], signal.SIGSTOP)
    start = (int(time.time()) // 10 + 1) * 10
    time.sleep(start + 32 - time.time())

    def export():
        file = rig.folder / "rows.ipfix"
        done = rig.cli("export", "--to", file, "--start", start, "--end", start + 20, "--step", 1 if CONTROL else 10)
        print(done.returncode, done.stderr.strip())
        return done.returncode, file.read_bytes().count(b"end_to_end") if file.exists() else 0

    code, records = export()
    for member in rig.etcd:
        os.kill(member["pid"], signal.SIGCONT)
    wait_for(lambda: (rig.get("status")["oldest_unfinished"] or 2**40) > start + 20)
    later_code, due = export()
    live.stop()
    assert later_code == 0 and due > 0
    return code == 0 and records < due, f"export wrote {records} of the period's {due} records, and exited {code}"


main(test)
