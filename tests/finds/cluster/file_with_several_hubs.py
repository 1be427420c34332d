#!/usr/bin/python3 -B
# bug: roles-1, slow
"""A valid file with 4 hubs and 480 spokes, each of which lists all hubs in `via`, is applied while a and b are
measured. The control has the same sites, probes and circuits, but each spoke lists only its own hub. HUBS sets
their number."""
import contextlib
import os
import threading
import time
import urllib.error
import urllib.parse
import urllib.request

from rig.live_cluster import CONTROL, Follower, Rig, main, mesh, probe, site, wait_for

HUBS, SPOKES_A_HUB = int(os.environ.get("HUBS", 4)), 120


def test(folder):
    file, flows = mesh(["a", "b"])
    for table in file["probe"]:
        table["circuit"] = "ab"
    rig = Rig(folder, file, flows, bundles=True)
    rig.launch()
    follower, stalls = Follower(rig), [0]

    def watch(name):
        while True:
            asked = time.time()
            with contextlib.suppress(OSError):
                urllib.request.urlopen(rig.apis[name] + "/api/v1/paths?last=1", timeout=100).read()
            stalls.append(time.time() - asked)
            time.sleep(0.3)

    for name in rig.members:
        threading.Thread(target=watch, args=(name,), daemon=True).start()
    hubs = [f"hub{n}" for n in range(HUBS)]
    for n, hub in enumerate(hubs):
        file["site"].append(site(hub, 100 + n))
        file["probe"].append(probe(f"{hub}-core", circuit="core"))
    for n in range(HUBS * SPOKES_A_HUB):
        hub = hubs[n % HUBS]
        file["site"].append(
            {**site(f"s{n}", 0, via=[hub] if CONTROL else hubs), "prefixes": [f"10.{200 + n // 256}.{n % 256}.0/24"]}
        )
        file["probe"] += [probe(f"s{n}-h", circuit=f"k{n}"), probe(f"{hub}-{n}", circuit=f"k{n}")]
    began = time.time()
    applied = rig.apply(timeout=50)
    took = time.time() - began
    seconds = range(int(began), int(began) + 20)

    def got():
        return [row for row in follower.rows if row["time"] in seconds and row["src_site"] in ("a", "b")]

    wait_for(lambda: len(got()) >= 40, began + 70 - time.time())
    rows = got()
    late = [row["got"] - row["time"] - 1 for row in rows]
    short = [row for row in rows if row["lost"] > 1]
    held = applied.returncode == 0 and len(rows) == 40 and max(late) <= 10 and not short
    return held, (
        f"apply exited {applied.returncode} after {took:.0f} s; {len(rows)} of 40 rows between a and b came, "
        f"{sum(s > 10 for s in late)} after over 10 s (worst {max(late, default=0):.0f} s), {len(short)} with "
        "false loss; "
        f"slowest API answer {max(stalls):.1f} s"
    )


main(test)
