#!/usr/bin/python3 -B
# bug: farrier-2, slow
"""`verify` calls a whole export of final minutes INCOMPLETE, and lists a minute that is not final.

c's probe has reported only until half way through the second minute. --control: it has reported all three."""
import json

from rig.replayed_cluster import CONTROL, T0, Traffic, main, network, wait_for


def test(rig):
    rig.start(network({site: {f"{site}-h1": "Blue"} for site in "abc"}))
    traffic = Traffic()
    for tick in range(10 * 180):
        for site, number in ("b", 2), ("c", 3):
            traffic.send(tick / 10 + 0.005, "a-h1", f"{site}-h1", "10.1.0.7", f"10.{number}.0.9")
    rig.play(traffic, 0, 80)
    rig.play(traffic, 100, 180, probes=None if CONTROL else ["a-h1", "b-h1"], wait=False)
    wait_for(lambda: rig.pages(start=T0 + 179, end=T0 + 180, dst_site="b", state="final")[0])
    ask = ["paths", "--start", T0, "--end", T0 + 180, "--step", 60, "--segment", "wan", "--format", "jsonl"]
    export = rig.cli(*ask, "--state", "final").stdout
    (rig.folder / "rows").write_text(export)
    said = rig.cli("verify", rig.folder / "rows")
    assert said.returncode == 0, said
    assert export == rig.cli(*ask, "--state", "final").stdout, "more rows have turned final"
    rows = map(json.loads, rig.cli(*ask, "--state", "provisional").stdout.splitlines())
    unfinished = [(row["time"], row["dst_site"]) for row in rows if row["sent"]]
    verdict = [line for line in said.stdout.splitlines() if not line.startswith("shard")]
    return "INCOMPLETE" in said.stdout, f"the export has every final row, {unfinished} are provisional: {verdict}"


main(test)
