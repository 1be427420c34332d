"""Capture files of upkeep's flows, replayed into its cluster."""


from rig import live_cluster as upkeep

T0 = 1767225600


def started(folder, file, flows, collectors=1):
    rig = upkeep.Rig(folder, file, flows, collectors=collectors)
    rig.start(*rig.etcd, *rig.members)
    upkeep.wait_for(rig.ready, 90, "the collectors")
    return rig


def replay(rig, start, end):
    """Those seconds after T0. Returns the probes' exit codes."""
    commands = {}
    for name in rig.probes():
        frames = (upkeep.record(*seen) for second in range(start, end) for seen in rig.sightings(name, T0 + second))
        (capture := rig.dir / f"{name}.pcap").write_bytes(upkeep.PCAP_HEADER + b"".join(frames))
        options = ["--name", name, "--data-dir", rig.data(name), "--secrets", rig.secrets, "--config", rig.config]
        options += ["--read", capture, *rig.options("--collector", rig.members)]
        commands[name] = [rig.binary, "probe", *options]
    return [run.wait(90) for run in [rig.spawn(name, command) for name, command in commands.items()]]
