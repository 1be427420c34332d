"""What a cluster has said about a period, to hold against what it says later. On top of live_cluster.py."""

import re
import subprocess
import time

from rig import hub_network as hubnet  # noqa: F401
from rig import live_cluster as upkeep

QUERIES = [
    ("paths", {}),
    ("flows", {}),
    ("paths", {"step": 10}),
    ("paths", {"step": 60}),
    ("flows", {"step": 60}),
    ("paths", {"step": 3600}),
    ("paths", {"by": "dscp"}),
    ("flows", {"watch": "command"}),
]
CLAIMS = {
    "rows.jsonl": ["paths", "--state", "final", "--format", "jsonl"],
    "flows.jsonl": ["flows", "--state", "final", "--format", "jsonl"],
    "report.json": ["report", "--format", "json"],
    "red.csv": ["report", "--carrier", "Red"],
    "blue.json": ["report", "--carrier", "Blue", "--format", "json"],
    "legs.csv": ["report", "--segment", "leg"],
}


def differences(old, new, where=""):
    """Where `new` lacks or contradicts `old`. It may have further fields."""
    if isinstance(old, dict) and isinstance(new, dict):
        return [d for field, value in old.items() for d in differences(value, new.get(field), f"{where}.{field}")]
    if isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        return [d for pair in zip(old, new) for d in differences(*pair, where)]
    return [] if old == new else [f"{where}: {str(old)[:150]} is now {str(new)[:150]}"]


def hashes(said):
    return sorted(re.findall("[0-9a-f]{64}", said))


def replay(rig, start, seconds):
    """Replays one file at each probe, from a folder of its own."""
    runs = []
    for name in rig.probes():
        frames = (upkeep.record(*seen) for at in range(start, start + seconds) for seen in rig.sightings(name, at))
        (capture := rig.dir / f"{name}.pcap").write_bytes(upkeep.PCAP_HEADER + b"".join(frames))
        options = ["--name", name, "--data-dir", rig.data(f"{name}-{start}"), "--secrets", rig.secrets]
        options += ["--config", rig.config, "--read", capture, *rig.options("--collector", rig.members)]
        runs.append(rig.spawn(f"{name}-{start}", [rig.binary, "probe", *options]))
    assert not any([run.wait(90) for run in runs])


def finished(rig, end):
    upkeep.wait_for(lambda: (rig.get("status")["oldest_unfinished"] or 0) >= end, end - time.time() + 90, "final rows")


class Claims:
    """Rows, roll-ups, reports, their evidence and its hashes, as `rig.binary` gives them now."""

    def __init__(self, rig, label, start, end, queries=QUERIES, proved=CLAIMS):
        self.rig, self.label, self.period = rig, label, {"start": start, "end": end}
        self.dir = rig.dir / label
        self.dir.mkdir()
        self.rows = [(query, self.ask(*query)[0]) for query in queries]
        self.report, self.proofs = rig.get("report", format="json", **self.period), {}
        for name in proved:
            with open(self.dir / name, "w") as file:
                command = [rig.binary, *CLAIMS[name], "--start", str(start), "--end", str(end), *rig.api()]
                subprocess.run(command, stdout=file, check=True)
            evidence = ["--save-evidence", self.dir / f"{name}.evidence"]
            said = rig.run("verify", self.dir / name, *evidence, *rig.api(), must=True, quiet=True).stdout
            self.proofs[name] = hashes(said)
        upkeep.say(f"{label}: {[len(rows) for _, rows in self.rows]} rows and {len(self.proofs)} proofs")

    def ask(self, route, parameters):
        rows, lacks = self.rig.final(route, **self.period, **parameters)
        return {(*upkeep.key(row), row.get("dscp")): row for row in rows}, lacks

    def faults(self, backup=None):
        """All that is no longer as it was."""
        found = []
        for query, old in self.rows:
            new, lacks = self.ask(*query)
            found += [f"{query} lacks {lacks[0]}"] if lacks else []
            found += [f"{query} no longer has {key}" for key in old if key not in new][:2]
            if query[1].get("step") is None:
                found += [f"{query} has gained {key}" for key in new if key not in old][:2]
            found += [f"{query} {k}{d}" for k in old if k in new for d in differences(old[k], new[k])][:3]
        version = {field: self.report[field] for field in ["network_version"] if field in self.report}
        found += differences(self.report, self.rig.get("report", format="json", **self.period, **version), "report")
        for name, proof in self.proofs.items():
            ways = [self.rig.api(), ["--evidence", self.dir / f"{name}.evidence"]]
            for way in ways + [["--backup", backup]] * bool(backup and name.endswith("jsonl")):
                done = self.rig.run("verify", self.dir / name, *way, quiet=True)
                # A chain grows, so only saved evidence ends in the same block.
                has_grown = name.endswith("jsonl") and way[0] != "--evidence"
                if done.returncode or (hashes(done.stdout) != proof and not has_grown):
                    found.append(f"verify {name} {way[0]} exits {done.returncode} with {done.stdout[:400]!r}")
        return [f"{self.label}: {fault}" for fault in found]
