#!/usr/bin/python3 -B
# bug: drayman-4, slow
"""P269, P238: a report that an upgraded collector makes beside others on 0.7.0 is one that neither release gives.

Six collectors on 0.7.0 ($RELEASE_0_7) have a path through a hub, with outages in two maintenance windows. c1 is
upgraded and makes Red's report. The others follow, and `verify` must prove it.
--control: the report is made once all are upgraded.
"""

import os
import time

from rig.levels import upgrade, upkeep

from rig import hub_network as hubnet

T0 = 1767225600


def window(start, **more):
    start, end = (time.strftime("@%Y-%m-%dT%H:%M:%SZ", time.gmtime(T0 + at)) for at in (start, start + 60))
    return {"start": start, "end": end, **more}


def replay(rig, seconds):
    runs = []
    for name in rig.probes():
        frames = (upkeep.record(*seen) for second in range(T0, T0 + seconds) for seen in rig.sightings(name, second))
        (capture := rig.dir / f"{name}.pcap").write_bytes(upkeep.PCAP_HEADER + b"".join(frames))
        options = ["--name", name, "--data-dir", rig.data(name), "--secrets", rig.secrets, "--config", rig.config]
        options += ["--read", capture, *rig.options("--collector", rig.members)]
        runs.append(rig.spawn(name, [rig.binary, "probe", *options]))
    assert not any([run.wait(90) for run in runs])


def test(folder):
    file, flows = hubnet.network()
    for flow in flows:
        flow.rate = 8
    flows[0].reach = lambda second, n: 2 if 60 <= second - T0 < 100 else 4 if 130 <= second - T0 < 150 else None
    file["sla"] = [{"max_loss_percent": 1.0}]
    file["maintenance"] = [window(60, site="hub"), window(120, carrier="Blue")]
    rig = upkeep.Rig(folder, file, flows, collectors=6, binary=os.environ["RELEASE_0_7"])
    rig.start(*rig.etcd, *rig.members)
    upkeep.wait_for(rig.ready, 90, "the collectors")
    replay(rig, 240)
    request = {"start": T0, "end": T0 + 240, "carrier": "Red"}

    def make():
        def final():
            report = rig.get("report", "c1", format="json", **request)
            return not report["unavailable"] and report["total"]["state"] == "final"

        upkeep.wait_for(final, 60, "a final report")
        options = [word for name, value in request.items() for word in (f"--{name}", value)]
        return rig.run("report", *options, "--format", "json", "--api", rig.apis["c1"], must=True, quiet=True).stdout

    old = make()
    rig.binary = upkeep.SOJOURN
    upgrade(rig, *rig.members[: None if upkeep.CONTROL else 1])
    time.sleep(2)
    # An answer that says what it lacks is no wrong one. It must come whole once the upgrade is over.
    if lacking := rig.get("report", "c1", format="json", **request)["unavailable"]:
        upkeep.say("meanwhile the report lacks:", lacking)
        options = [word for name, value in request.items() for word in (f"--{name}", value)]
        done = rig.run("report", *options, "--format", "json", "--api", rig.apis["c1"], quiet=True)
        if done.returncode != 1 or '"state":"final"' in done.stdout.replace(" ", ""):
            return False, f"a report that lacks shards exits {done.returncode}: {done.stdout[:400]!r}"
        upgrade(rig, *rig.members[1:])
    (report := folder / "red.json").write_text(make())
    upgrade(rig, *rig.members[1:])
    new = make()
    upkeep.say("as 0.7.0's:", report.read_text() == old, "as this release's:", report.read_text() == new)
    done = rig.run("verify", report, *rig.api(), quiet=True)
    return done.returncode == 0, f"verify says {done.stdout[:400]!r}"


upkeep.main(test)
