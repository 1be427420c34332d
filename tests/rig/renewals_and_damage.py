"""Renews, restores and damages a live_cluster.py."""

import subprocess
import tempfile
import time
from pathlib import Path

from rig import live_cluster as upkeep


def shorten(secrets, holder, until):
    """Signs a certificate again with the cluster's own authority, to end at `until`. `certs` gives a day at least."""
    certificate = secrets / f"{holder}.pem"
    authority = secrets / ("etcd-ca" if holder.startswith("etcd") else "ca")
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "index").touch()
        Path(folder, "conf").write_text(
            "[ca]\ndefault_ca=own\n[own]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\ndefault_md=sha256\n"
            "copy_extensions=copy\npolicy=any\n[any]\norganizationalUnitName=supplied\ncommonName=supplied\n"
        )
        start, end = (time.strftime("%Y%m%d%H%M%SZ", time.gmtime(at)) for at in (until - 730 * 86400, until))
        for command in (
            f"x509 -x509toreq -copy_extensions copy -in {certificate} -key {secrets / holder}.key -out request",
            f"ca -batch -notext -config conf -cert {authority}.pem -keyfile {authority}.key -in request "
            f"-startdate {start} -enddate {end} -out {certificate}",
        ):
            subprocess.run(["openssl", *command.split()], cwd=folder, check=True, capture_output=True)


def renew(rig):
    rig.run("certs", "--config", rig.config, "--secrets", rig.secrets, must=True, quiet=True)


def lose_and_restore(rig, backup):
    """The runbook's "The whole cluster is lost"."""
    rig.wipe(*rig.members, *rig.etcd)
    rig.restore(backup, *rig.members)
    rig.start(*rig.etcd, *rig.members)
    upkeep.wait_for(lambda: rig.order("recover", "--config", rig.config).returncode == 0, 90, "recover")


def flip_a_bit(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
