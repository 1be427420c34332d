"""The commands wait for as long as a collector is reading. routes_test.cpp has the collector's side."""

import http.server
import json
import threading
import urllib.parse

import pytest
from harness import sojourn


@pytest.mark.parametrize("command", [["report", "--format=json"], ["incidents"], ["flows", "--order=loss"]])
def test_a_command_waits_on_with_each_cursor(command):
    asked = []

    class Slow(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            asked.append(urllib.parse.parse_qs(urllib.parse.urlsplit(self.path).query))
            whole = {"rows": [], "incidents": [], "next": None, "unavailable": [], "omissions": []}
            body = json.dumps(whole if len(asked) == 3 else {"next": f"w1.{len(asked)}.", "progress": 0.5}).encode()
            self.send_response(200 if len(asked) == 3 else 202)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with http.server.HTTPServer(("127.0.0.1", 0), Slow) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        said = sojourn(*command, "--api", f"http://127.0.0.1:{server.server_port}", "--period", "2025").stdout
        server.shutdown()
    assert [one.pop("cursor", None) for one in asked] == [None, ["w1.1."], ["w1.2."]]
    assert asked[0] == asked[1] == asked[2] and "wait" in asked[0]
    assert "progress" not in said
