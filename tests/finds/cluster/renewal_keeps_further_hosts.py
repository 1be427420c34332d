#!/usr/bin/python3 -B
# bug: cooper-9, slow
"""A collector of the network file is issued a second host with --collector, at which readers reach its API over TLS.
The certificates are then renewed with no hosts given.

--control: the file lists no collectors.
"""

import time

from rig.renewals_and_damage import renew, upkeep


def test(folder):
    file, flows = upkeep.mesh(["north", "ops"])
    if not upkeep.CONTROL:
        file["collector"] = [{"name": "c1", "address": "127.0.0.1:7410"}]
    rig = upkeep.Rig(folder, file, flows, collectors=1)
    common = ["--config", rig.config, "--secrets", rig.secrets]
    rig.run("certs", *common, "--collector", "c1=127.0.0.9:7410", must=True, quiet=True)
    token = folder / "token"
    token.write_text("0123456789abcdef" * 3)
    rig.start("e1")
    own = ["--name", "c1", "--data-dir", rig.data("c1"), "--collector", rig.member("c1"), "--api-token-file", token]
    addresses = ["--listen", "127.0.0.1:7410", "--api", "127.0.0.9:8410", "--etcd", "127.0.0.1:2310"]
    rig.spawn("c1", [upkeep.SOJOURN, "collector", *common, *own, *addresses])
    status = ["status", "--api", "https://127.0.0.9:8410", "--token-file", token, "--authority", rig.secrets / "ca.pem"]
    upkeep.wait_for(lambda: rig.run(*status, quiet=True).returncode == 0, 60, "the API")
    renew(rig)
    time.sleep(2)
    done = rig.run(*status, quiet=True)
    return done.returncode == 0, f"after the renewal, `status` exits with {done.returncode}: {done.stdout[-160:]!r}"


upkeep.main(test)
