"""A cluster into which real probes have replayed 24 s of traffic on port 7000."""
import contextlib
import json
import subprocess
import tempfile
import time
from pathlib import Path

from rig.analyzed_taps import SOJOURN, Taps


def ask(folder, *words):
    return subprocess.run(
        [SOJOURN, *map(str, words), "--dir", folder / "up"], capture_output=True, text=True, timeout=40
    )


@contextlib.contextmanager
def replayed(config):
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    with tempfile.TemporaryDirectory() as name:
        folder, taps = Path(name), Taps(24)
        taps.background()
        taps.write(folder)
        (folder / "network.toml").write_text(config)
        up = subprocess.Popen([SOJOURN, "up", "--config", folder / "network.toml", "--dir", folder / "up"], **quiet)
        try:
            for _ in range(300):
                if not (folder / "up/cluster.json").exists():
                    time.sleep(0.1)
            probes = json.loads((folder / "up/cluster.json").read_text())["probes"]
            started = [subprocess.Popen([*p["command"], "--read", f"{name}/{p['name']}.pcap"], **quiet) for p in probes]
            assert not any(probe.wait(60) for probe in started)
            time.sleep(8)
            yield folder
        finally:
            up.terminate()
            up.wait()
