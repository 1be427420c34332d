"""A follower with no --start has a place to go back to before it takes its first row."""

import http.server
import json
import socket
import struct
import subprocess
import threading
import time
import urllib.request

import pytest
from harness import SOJOURN, sojourn
from known_traffic import NETWORK, play


def test_the_first_page_comes_again_if_the_receiver_dies_with_it(start_cluster):
    cluster = start_cluster(NETWORK, 1)
    play(cluster)
    with socket.create_server(("127.0.0.1", 0)) as receiver:
        receiver.settimeout(60)
        command = [SOJOURN, "export", "--dir", cluster.dir, "--last", 10, "--follow", "--retry-interval", 1]
        cluster.spawn([*command, "--to", f"tcp://127.0.0.1:{receiver.getsockname()[1]}"], stderr=subprocess.DEVNULL)
        for _ in range(2):
            with receiver.accept()[0] as connection:
                connection.settimeout(30)
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                received = b""
                while b"end_to_end" not in received:
                    received += (more := connection.recv(65536))
                    assert more


@pytest.mark.parametrize("wait", [2, 6])
def test_the_wait_for_a_first_answer_skips_no_rows(start_cluster, wait):
    cluster = start_cluster(NETWORK, 1)
    play(cluster)
    delays = [wait]

    class SlowAtFirst(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            time.sleep(delays.pop() if delays else 0)
            with urllib.request.urlopen(cluster.collectors[0]["api"] + self.path) as reply:
                body = reply.read()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    on_time = min(row["time"] for row in cluster.get("stream", last=2)["rows"])
    # Later seconds may have been committed first, so it reads as many rows as are due.
    due = len(cluster.get("stream", start=on_time - wait)["rows"])
    with http.server.HTTPServer(("127.0.0.1", 0), SlowAtFirst) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        options = f"--follow --last 2 --limit {due} --format jsonl --cursor-file".split() + [cluster.dir / "place"]
        page = sojourn("paths", "--api", f"http://127.0.0.1:{server.server_port}", *options).stdout
        server.shutdown()
    assert min(json.loads(line)["time"] for line in page.splitlines()) <= on_time - wait
