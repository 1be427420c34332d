#!/usr/bin/python3 -B
# bug: roles-5
"""`verify` on the untouched CSV report of a carrier named '-Blue, Inc. The control's name lacks the apostrophe."""
from rig.live_cluster import CONTROL, Rig, main, mesh


def test(folder):
    carrier = "-Blue, Inc" if CONTROL else "'-Blue, Inc"
    file, flows = mesh(["a", "b"])
    for table in file["probe"]:
        table["carrier"] = carrier
    rig = Rig(folder, file, flows, bundles=True)
    first = rig.launch()
    rig.measures(30, "more rows")
    report = rig.run(
        "report", f"--carrier={carrier}", "--start", first, "--end", first + 2, *rig.api(), must=True, quiet=True
    )
    (folder / "report.csv").write_text(report.stdout)
    done = rig.run("verify", folder / "report.csv", *rig.api(), quiet=True)
    return done.returncode == 0, f"verify exited {done.returncode}: {done.stdout.splitlines()[0]}"


main(test)
