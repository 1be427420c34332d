"""The commands that read, against collectors that lack something and output that was cut short."""

import contextlib
import http.server
import json
import signal
import subprocess
import threading

from harness import SOJOURN, wait_for
from known_traffic import NETWORK, SECONDS, START, play
from test_faults import kill
from test_margin import faults


@contextlib.contextmanager
def collector(*bodies, partial=False):
    """Gives these answers in turn, and then refuses."""
    waiting = list(bodies)

    class Answers(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200 if waiting else 400)
            body = json.dumps(waiting.pop(0) if waiting else {"error": "no more"}).encode()
            self.send_header("Content-Length", str(len(body)))
            if partial:
                self.send_header("Sojourn-Out-Of-Reach", "true")
            self.end_headers()
            self.wfile.write(body)

    with http.server.HTTPServer(("127.0.0.1", 0), Answers) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def run(*words, stdout=subprocess.PIPE):
    return subprocess.run([SOJOURN, *map(str, words)], stdout=stdout, stderr=subprocess.PIPE, text=True, timeout=60)


def test_a_report_comes_from_a_collector_that_reaches_everything_or_else_fails():
    with collector("part", "part", partial=True) as cut_off, collector("whole") as sound:
        done = run("report", "--api", cut_off, "--api", sound)
        assert (done.returncode, done.stdout) == (0, '"whole"')
        done = run("report", "--api", cut_off)
        assert (done.returncode, done.stdout) == (1, '"part"')


def test_a_follower_names_each_stretch_that_has_expired():
    def page(start):
        gap = {"kind": "expired", "text": "expired", "lanes": None, "times": [{"start": start, "end": start + 10}]}
        return {"rows": [], "next": "00", "unavailable": ["expired"], "omissions": [gap]}

    with collector(page(100), page(100), page(300)) as api:
        said = run("paths", "--api", api, "--follow", "--start", 0).stderr
    assert [said.count(f"between seconds {start} and {start + 10}") for start in (100, 300)] == [1, 1]


def test_a_follower_begins_on_a_new_line_after_a_torn_row(start_cluster, tmp_path):
    cluster = start_cluster(NETWORK, 1)
    play(cluster)
    file = tmp_path / "rows"
    file.write_text('{"time":17')
    for _ in range(2):
        with file.open("a") as out:
            run(
                "paths",
                "--dir",
                cluster.dir,
                "--start",
                START,
                *"--follow --limit 1 --format jsonl".split(),
                stdout=out,
            )
    assert [json.loads(line)["state"] for line in file.read_text().splitlines()[1:]] == ["final"] * 2


def test_a_report_with_its_gaps_blanked_or_a_key_given_twice_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(NETWORK, 1)
    play(cluster)
    play(cluster, START + 600)
    # The time between the two is a backlog, which turns final after the newest seconds.
    wait_for(lambda: cluster.get("status")["oldest_unfinished"] is None)
    report = cluster.get("report", start=START, end=START + 600 + SECONDS)
    assert "unwatched" in [one["kind"] for one in report["omissions"]]

    def verify(text):
        (tmp_path / "report").write_text(text)
        return run("verify", tmp_path / "report", "--dir", cluster.dir)

    assert verify(json.dumps(report)).returncode == 0
    assert "unavailable is blank" in verify(json.dumps({**report, "unavailable": []})).stdout
    assert "a key twice" in verify(json.dumps(report).replace('"lost":', '"lost": 99999, "lost":', 1)).stderr


def test_a_collector_that_has_just_started_takes_no_dead_member_for_sound(start_cluster):
    cluster = start_cluster(NETWORK)
    cluster.signal("e3", signal.SIGKILL)
    kill(cluster, "c1")
    cluster.run("c1")
    assert any(wait_for(lambda: faults(cluster)).values())
