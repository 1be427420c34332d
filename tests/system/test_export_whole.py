"""`export` succeeds only if it has left out nothing that can still turn final."""

import http.server
import json
import socket
import subprocess
import threading
from contextlib import contextmanager

from harness import SOJOURN, sojourn
from known_traffic import NETWORK, SECONDS, START, play


@contextmanager
def collector_with(status, rows):
    """Stands in for a collector at one moment."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            page = {"rows": rows, "next": None, "unavailable": [], "omissions": []}
            body = json.dumps(status if "status" in self.path else page).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_it_fails_while_the_period_is_unfinished_though_no_row_waits(start_cluster, tmp_path):
    cluster, end = start_cluster(NETWORK, 1), START + SECONDS
    play(cluster)
    sums = [row | {"state": "provisional"} for row in cluster.rows(start=START, end=end, step="all")]
    for now, oldest_unfinished, rows, succeeds in (
        (end + 0.1, end - 1, [], False),
        (end + 0.5, end, [], True),
        (end + 60, START, [], True),
        (end + 60, START, sums, False),
        (end + 60, None, sums, True),
    ):
        with collector_with({"time": now, "oldest_unfinished": oldest_unfinished}, rows) as api:
            done = sojourn(
                "export", "--api", api, "--to", tmp_path / "rows", "--start", START, "--end", end, check=False
            )
        assert (done.returncode == 0, "not final yet" not in done.stderr) == (succeeds, succeeds), done


def test_a_follower_waits_for_a_receiver_that_starts_after_it(start_cluster):
    cluster = start_cluster(NETWORK, 1)
    play(cluster)
    with socket.socket() as receiver:
        receiver.bind(("127.0.0.1", 0))
        receiver.settimeout(60)
        command = [SOJOURN, "export", "--dir", cluster.dir, "--start", START, "--follow", "--retry-interval", 1]
        to = f"tcp://127.0.0.1:{receiver.getsockname()[1]}"
        follower = cluster.spawn([*command, "--to", to], stderr=subprocess.PIPE, text=True)
        assert any("trying again" in line for line in follower.stderr)
        receiver.listen()
        with receiver.accept()[0] as connection:
            assert connection.recv(2, socket.MSG_WAITALL) == b"\0\x0a"
