"""Steps for live_cluster.py."""
import time

from rig.live_cluster import PCAP_HEADER, SOJOURN, record


def lose_and_restore(rig, backup):
    """The runbook's "The whole cluster is lost", up to `recover`."""
    rig.wipe(*rig.members, *rig.etcd)
    rig.restore(backup, *rig.members, must=True, quiet=True)
    rig.start(*rig.etcd, *rig.members)


def edit_often(rig, times):
    for number in range(times):
        rig.file["sla"] = [{"max_loss_percent": 10 + number / 100}]
        rig.apply(quiet=True, must=True)
        time.sleep(1)


def replay(rig, start, seconds):
    """Replays one file at each probe, from a new folder. Returns what they logged."""
    for name in rig.probes():
        frames = (record(*seen) for second in range(start, start + seconds) for seen in rig.sightings(name, second))
        (rig.dir / f"{name}.pcap").write_bytes(PCAP_HEADER + b"".join(frames))
    runs = [
        rig.spawn(
            f"{name}-{start}",
            [
                SOJOURN,
                "probe",
                "--name",
                name,
                "--data-dir",
                rig.data(f"{name}-{start}"),
                "--secrets",
                rig.secrets,
                "--config",
                rig.config,
                "--read",
                rig.dir / f"{name}.pcap",
                *rig.options("--collector", rig.members),
            ],
        )
        for name in rig.probes()
    ]
    codes = [run.wait(90) for run in runs]
    return codes, "".join((rig.dir / f"{name}-{start}.log").read_text() for name in rig.probes())


def kinds(answer):
    return sorted({omission["kind"] for omission in answer["omissions"]})
