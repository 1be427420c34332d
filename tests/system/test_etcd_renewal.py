"""An etcd member takes up a renewal only if it is sound."""

import socket
import ssl
import time

from harness import sojourn, wait_for
from known_traffic import NETWORK


def shown_certificate(cluster, client):
    """What e1 shows to a new connection, or None if it lets none in."""
    host, port = cluster.process("e1")["address"].rsplit(":", 1)
    try:
        with socket.create_connection((host, int(port)), 5) as plain:
            with client.wrap_socket(plain, server_hostname=host) as secured:
                return secured.getpeercert(binary_form=True)
    except OSError:
        return None


def test_faulty_files_leave_the_old_certificate_in_use_and_sound_ones_replace_it(start_cluster):
    cluster = start_cluster(NETWORK, collectors=1)
    secrets = cluster.dir / "secrets"
    certificate = secrets / "etcd" / "e1.pem"
    client = ssl.create_default_context(cafile=secrets / "etcd-ca.pem")
    client.load_cert_chain(certificate, certificate.with_suffix(".key"))
    old = wait_for(lambda: shown_certificate(cluster, client))

    sound = certificate.read_text()
    certificate.write_text(sound[:200])
    for _ in range(3):
        assert wait_for(lambda: shown_certificate(cluster, client), 20) == old
        time.sleep(0.5)

    certificate.write_text(sound)
    sojourn("certs", "--config", cluster.config, "--secrets", secrets)
    renewed = ssl.PEM_cert_to_DER_cert(certificate.read_text())
    assert renewed != old
    wait_for(lambda: shown_certificate(cluster, client) == renewed)
