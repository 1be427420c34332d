"""A quiet export learns that its TCP receiver's machine has failed."""

import select
import socket
import time

from harness import SOJOURN
from known_traffic import START
from test_faults import drop, own_namespace  # noqa: F401
from test_lasting_incidents import ONE_PATH, play
from test_report import network_of


def test_rows_unread_at_a_power_cut_come_again_though_none_follows(own_namespace, start_cluster):  # noqa: F811
    cluster = start_cluster(network_of(ONE_PATH, ""), 1)
    play(cluster, 0, 3)
    source = socket.inet_aton("10.0.0.89")
    with socket.create_server(("127.0.0.1", 4739)) as server:
        server.settimeout(30)
        options = ["--to", "tcp://127.0.0.1:4739", "--follow", "--retry-interval", 1, "--start", START]
        cluster.spawn([SOJOURN, "export", "--dir", cluster.dir, *options])

        def holds_a_record(link):
            deadline = time.monotonic() + 20
            while time.monotonic() < deadline:
                if select.select([link], [], [], 1)[0] and source in link.recv(1 << 16, socket.MSG_PEEK):
                    return True
                time.sleep(0.01)
            return False

        with server.accept()[0] as link:
            assert holds_a_record(link)
            time.sleep(0.3)  # For its acknowledgement.
            drop("tcp sport 4739", "tcp dport 4739")
        time.sleep(11)  # An empty page comes after 10 s.
        drop()
        with server.accept()[0] as link:
            assert holds_a_record(link)
