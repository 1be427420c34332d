"""The Debian package, unpacked outside the checkout."""

import gzip
import shutil
import subprocess
from pathlib import Path

from harness import ROOT, SOJOURN


def test_the_package_runs_the_main_job_from_anywhere(tmp_path):
    build = Path(SOJOURN).parents[1]
    subprocess.run(["cpack", "--config", build / "CPackConfig.cmake", "-B", tmp_path], check=True)
    (package,) = tmp_path.glob("sojourn_*.deb")
    root = tmp_path / "root"
    subprocess.run(["dpkg-deb", "--extract", package, root], check=True)

    assert "analyze" in gzip.decompress((root / "usr/share/man/man1/sojourn.1.gz").read_bytes()).decode()
    units = root / "lib/systemd/system"
    assert "User=sojourn" in (units / "sojourn-.service.d/hardening.conf").read_text()
    assert len(list(units.glob("sojourn-*@.service"))) == 3
    assert "PrivateDevices" not in (units / "sojourn-.service.d/hardening.conf").read_text(), "it hides /dev/ptp*"
    assert (root / "lib/udev/rules.d/60-sojourn.rules").exists()
    assert b"udevadm trigger" in subprocess.check_output(["dpkg-deb", "--info", package, "postinst"])
    makes_home = b"install -d -m 0755 -o sojourn -g sojourn /var/lib/sojourn"
    assert makes_home in subprocess.check_output(["dpkg-deb", "--info", package, "postinst"]), "`restore` needs it"
    assert "ExecStart=/usr/bin/sojourn wait-for-clock" in (units / "time-sync-sojourn.service").read_text()
    for unit in ("sojourn-probe@.service", "sojourn-collector@.service"):
        assert "Wants=time-sync-sojourn.service\nAfter=time-sync-sojourn.service" in (units / unit).read_text()
    assert b"systemctl stop" in subprocess.check_output(["dpkg-deb", "--info", package, "prerm"])

    # systemd only warns of a key or a value that it does not know, so it must print nothing.
    for needed in Path("/lib/systemd/system").glob("*.target"):
        shutil.copy(needed, root / needed.relative_to("/"))
    names = [unit.name.replace("@", "@one") for unit in units.glob("*.service")]
    verify = ["systemd-analyze", "verify", "--man=no", f"--root={root}", *names]
    checked = subprocess.run(verify, capture_output=True, text=True)
    assert (checked.returncode, checked.stdout + checked.stderr) == (0, "")

    demo = [root / "usr/bin/sojourn", "demo", "--sites", "2", "--duration", "3"]
    done = subprocess.run(demo, cwd="/", capture_output=True, text=True, timeout=180)
    assert done.returncode == 0, done.stderr
    assert "wrong answers: none" in done.stdout


def test_the_wait_for_a_clock_that_never_comes_is_not_repeated_at_each_restart():
    """systemd runs a wanted unit again unless it is active. `wait-for-clock` exits 1 when it gives up."""
    settings = (ROOT / "deploy/systemd/time-sync-sojourn.service").read_text().splitlines()
    assert {"Type=oneshot", "RemainAfterExit=yes", "SuccessExitStatus=1"} <= set(settings)
