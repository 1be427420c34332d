"""The HTTP API of a real cluster, and the commands that read it."""

import csv
import http.server
import json
import os
import queue
import re
import select
import socket
import subprocess
import threading
import urllib.error
import urllib.parse
import urllib.request

import jsonschema
import pytest
from harness import ROOT, SOJOURN, Cluster, kept_only_on_failure, sojourn, wait_for
from known_traffic import DELAY_US, NETWORK, NORTH, SECONDS, START, play

OPENAPI = json.loads((ROOT / "src/api/openapi.json").read_text())
WINDOW = {"start": START, "end": START + SECONDS}
SELECTION = ("--start", "2026-01-01", "--end", "2026-01-01T00:00:20Z", "--segment", "wan", "--src-site", NORTH)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, request):
    folder = tmp_path_factory.mktemp("api")
    cluster = Cluster(folder, NETWORK, 3)
    with kept_only_on_failure(folder, request.session):
        try:
            cluster.start()
            play(cluster)
            # Until the lane's other direction is final too, a busy collector may name the lane as unavailable.
            wait_for(lambda: all(cluster.get("status", index)["oldest_unfinished"] is None for index in range(3)))
            yield cluster
        finally:
            cluster.stop()


def fetch(cluster, path, **parameters):
    try:
        reply = urllib.request.urlopen(f"{cluster.collectors[0]['api']}{path}?{urllib.parse.urlencode(parameters)}")
    except urllib.error.HTTPError as error:
        reply = error
    return reply.status, reply.headers.get_content_type(), reply.read().decode(errors="replace")


def resolve(item):
    return OPENAPI["components"][item["$ref"].split("/")[2]][item["$ref"].split("/")[3]] if "$ref" in item else item


def check_answer(cluster, path, **parameters):
    """Returns the status, once the answer has proved to be as described."""
    status, content_type, body = fetch(cluster, path, **parameters)
    responses = OPENAPI["paths"][path]["get"]["responses"]
    schema = resolve(responses.get(str(status), responses["default"]))["content"][content_type]["schema"]
    answer = json.loads(body) if content_type == "application/json" else body
    jsonschema.Draft202012Validator({**schema, "components": OPENAPI["components"]}).validate(answer)
    return status


@pytest.mark.parametrize("path", OPENAPI["paths"])
def test_answers_and_parameters_are_as_described(cluster, path):
    described = {item["name"]: item for item in map(resolve, OPENAPI["paths"][path]["get"].get("parameters", []))}
    usual = {"kind": "flow", "wait": 0} if path.endswith("stream") else {}
    assert check_answer(cluster, path, **usual) == 200
    if not described:
        return
    usual |= WINDOW
    assert check_answer(cluster, path, **usual) == 200
    for name, item in described.items():
        others = {key: value for key, value in usual.items() if name != "last" or key not in WINDOW}
        if name == "by":
            others.pop("kind", None)
        example = NORTH if name == "src_site" else item.get("example", "")
        assert check_answer(cluster, path, **others | {name: example}) == 200, name
        assert check_answer(cluster, path, **others | {name: "?"}) == 400, name
    refusal = json.loads(fetch(cluster, path, nonsense=1, **usual)[2])["error"]
    assert set(refusal.split(" takes ")[1].split(", ")) == set(described)


def test_the_description_is_served(cluster):
    assert cluster.get("openapi.json") == OPENAPI


def test_small_pages_add_up_to_the_whole_on_any_collector(cluster):
    whole = cluster.rows("flows", **WINDOW)
    assert len(whole) == SECONDS * 2 * 2
    assert cluster.rows("flows", collector=2, limit=7, **WINDOW) == whole


def test_filters_and_rankings(cluster):
    def ports(**filters):
        rows = cluster.rows("flows", step="all", segment="wan", **WINDOW, **filters)
        return [(row["flow"]["dst_port"], row["sent"], row["lost"]) for row in rows]

    lossy, clean = (7001, 1000, 100), (443, 1000, 0)
    assert ports(order="loss", limit=1) == ports(watch="telecommand") == ports(dscp=46) == [lossy]
    assert ports(host="2001:db8:1::/48") == ports(port=443, proto="udp") == [clean]
    assert ports(proto="tcp") == []


def test_a_stream_resumes_on_another_collector(cluster):
    rows, cursor = [], ""
    for turn in range(100):
        page = cluster.get("stream", turn % 3, wait=0, limit=3, cursor=cursor, **WINDOW)
        rows += page["rows"]
        cursor = page["next"]
    assert sorted(map(json.dumps, rows)) == sorted(map(json.dumps, cluster.rows(**WINDOW)))


def test_the_matrix(cluster):
    matrix = cluster.get("matrix", **WINDOW)
    (cell,) = (dict(zip(matrix["columns"], cell)) for cell in matrix["cells"])
    assert (matrix["sites"][cell["src"]], cell["sent"], cell["lost"], cell["flags"]) == (NORTH, 2000, 100, 0)
    assert cell["delay_p50_us"] == pytest.approx(DELAY_US, rel=0.02)


def test_listing_commands(cluster):
    def lines(*arguments):
        return sojourn(*arguments, "--dir", cluster.dir, *SELECTION).stdout.splitlines()

    assert list(map(json.loads, lines("paths", "--format", "jsonl"))) == cluster.rows(segment="wan", **WINDOW)
    assert [row["lost"] for row in csv.DictReader(lines("paths", "--format", "csv", "--step", "10s"))] == ["50", "50"]
    assert "10.000%" in lines("flows", "--order", "loss", "--step", "all")[1]
    assert len(lines("flows", "--follow", "--limit", 25)) == 1 + 25


def test_a_command_moves_on_from_a_dead_collector_and_names_a_mistake(cluster, tmp_path):
    os.mkfifo(tmp_path / "pipe")
    with socket.create_server(("127.0.0.1", 0)) as closed:
        dead = f"http://127.0.0.1:{closed.getsockname()[1]}"
    assert "Answered by c2" in sojourn("status", "--api", dead, "--api", cluster.collectors[1]["api"]).stdout
    for arguments, cause in [
        (("status", "--api", dead), "Connection refused"),
        (("paths",), "--dir DIR or --api URL"),
        (("paths", "--dir", cluster.dir, "--src-site", "nowhere"), 'no site named "nowhere"'),
        (("paths", "--dir", cluster.dir, "--start", "2026-02-30"), "must be Unix seconds"),
        (("paths", "--dir", cluster.dir, "--last", "1M"), "unit not recognized"),
        (("paths", "--dir", cluster.dir, "--follow", "--cursor-file", cluster.config / "place"), "cannot read"),
        (("paths", "--dir", cluster.dir, "--follow", "--cursor-file", tmp_path / "pipe"), "no plain file"),
        (("export", "--dir", cluster.dir, "--to", dead.removeprefix("http://")), "write tcp://"),
    ]:
        done = sojourn(*arguments, check=False)
        assert done.returncode != 0 and cause in done.stderr


def test_status_as_csv(cluster):
    probes = csv.DictReader(sojourn("status", "--dir", cluster.dir, "--format", "csv").stdout.splitlines())
    assert [(probe["name"], probe["site"]) for probe in probes] == [("north-h1", NORTH), ("ops-h1", "ops")]


def test_following_carries_on_from_its_cursor_file(cluster, tmp_path):
    command = ["paths", "--dir", cluster.dir, *SELECTION, "--follow", "--cursor-file", tmp_path / "place"]
    assert len(sojourn(*command, "--limit", SECONDS).stdout.splitlines()) == 1 + SECONDS
    written = (tmp_path / "place").stat().st_mtime_ns
    again = subprocess.Popen([SOJOURN, *command, "--format", "jsonl"], stdout=subprocess.PIPE)
    wait_for(lambda: (tmp_path / "place").stat().st_mtime_ns != written)
    again.terminate()
    assert again.communicate()[0] == b""


@pytest.mark.parametrize("step", [1, 10])
def test_classes_divide_a_path_and_verify(cluster, tmp_path, step):
    options = ["--dir", cluster.dir, *SELECTION, "--by", "dscp", "--format", "jsonl"]
    exported = sojourn("paths", *options, "--step", step).stdout
    rows = [(row["dscp"], row["sent"], row["lost"]) for row in map(json.loads, exported.splitlines())]
    assert rows == [(0, 50 * step, 0), (46, 50 * step, 5 * step)] * (SECONDS // step)
    if step == 1:
        followed = sojourn("paths", *options, "--follow", "--limit", len(rows)).stdout
        assert sorted(followed.splitlines()) == sorted(exported.splitlines())
    for text, status in [(exported, 0), (exported.replace('"dscp":46', '"dscp":34', 1), 1)]:
        (tmp_path / "rows.jsonl").write_text(text)
        assert sojourn("verify", "--dir", cluster.dir, tmp_path / "rows.jsonl", check=False).returncode == status


def test_traffic_reaches_the_csv_ipfix_and_the_metrics(cluster, tmp_path):
    packets, size = SECONDS * 100, SECONDS * 50 * (36 + 56)
    options = ["--dir", cluster.dir, *SELECTION, "--step", "all"]
    (row,) = csv.DictReader(sojourn("paths", *options, "--format", "csv").stdout.splitlines())
    assert (row["packets"], row["bytes"], row["reordered"]) == (str(packets), str(size), "0")
    sojourn("export", *options, "--rows", "path", "--to", tmp_path / "paths.ipfix")
    assert [record["cflow.octets"] for record in decode_ipfix(tmp_path / "paths.ipfix")] == [str(size)]
    metrics = "".join(urllib.request.urlopen(one["api"] + "/metrics").read().decode() for one in cluster.collectors)
    assert sum(map(float, re.findall(r'sojourn_path_bytes_total.*"wan".* (\S+)', metrics))) == size


def test_exported_rows_verify_against_the_evidence(cluster, tmp_path):
    exported = sojourn("flows", "--dir", cluster.dir, *SELECTION, "--format", "jsonl").stdout
    for rows, status in [(exported, 0), (exported.replace('"dscp":46', '"dscp":0', 1), 1)]:
        (tmp_path / "rows.jsonl").write_text(rows)
        assert sojourn("verify", "--dir", cluster.dir, tmp_path / "rows.jsonl", check=False).returncode == status


def test_a_failed_check_leaves_the_evidence_of_an_earlier_one(cluster, tmp_path):
    rows, evidence = tmp_path / "rows.jsonl", tmp_path / "rows.evidence"
    exported = sojourn("paths", "--dir", cluster.dir, *SELECTION, "--format", "jsonl").stdout
    without_blocks = json.dumps(json.loads(exported.splitlines()[0]) | {"time": START - 86400})
    for text, status in [(exported, 0), (without_blocks, 1)]:
        rows.write_text(text)
        assert (
            sojourn("verify", "--dir", cluster.dir, rows, "--save-evidence", evidence, check=False).returncode == status
        )
    rows.write_text(exported)
    assert f"All {SECONDS} rows match" in sojourn("verify", rows, "--evidence", evidence).stdout


def test_a_failed_save_leaves_the_earlier_evidence(cluster, tmp_path):
    rows, evidence, link = tmp_path / "rows.jsonl", tmp_path / "rows.evidence", tmp_path / "link"
    rows.write_text(sojourn("paths", "--dir", cluster.dir, *SELECTION, "--format", "jsonl").stdout)
    save = ["verify", "--dir", cluster.dir, rows, "--save-evidence"]
    sojourn(*save, evidence, umask=0o077)
    link.symlink_to(evidence)
    sojourn(*save, link)
    assert link.is_symlink() and evidence.stat().st_mode & 0o777 == 0o600

    earlier = evidence.read_bytes()
    assert subprocess.run(["prlimit", "--fsize=100", SOJOURN, *save, evidence], capture_output=True).returncode != 0
    assert evidence.read_bytes() == earlier
    assert subprocess.check_output([SOJOURN, *save, "/dev/stdout"]).startswith(earlier[:1])


def test_a_follower_asks_for_less_where_large_pages_never_arrive(cluster):
    class Link(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            if int(re.search(r"limit=(\d+)", self.path)[1]) <= 1000:
                body = urllib.request.urlopen(cluster.collectors[0]["api"] + self.path, timeout=30).read()
                self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    with http.server.HTTPServer(("127.0.0.1", 0), Link) as link:
        threading.Thread(target=link.serve_forever, daemon=True).start()
        api = f"http://127.0.0.1:{link.server_port}"
        command = [SOJOURN, "paths", "--api", api, "--follow", "--start", str(START), "--format", "jsonl"]
        follower = cluster.spawn(command, stdout=subprocess.PIPE)
        assert select.select([follower.stdout], [], [], 30)[0] and json.loads(follower.stdout.readline())
        follower.terminate()
        link.shutdown()


def test_an_export_says_that_it_left_out_sums_that_are_not_final(cluster, tmp_path):
    command = ("export", "--dir", cluster.dir, "--to", tmp_path / "rows.ipfix", "--step", "all")
    assert "sums are left out" in sojourn(*command, "--period", "2026-01-01").stderr
    templates = (tmp_path / "rows.ipfix").stat().st_size
    assert sojourn(*command, *SELECTION).stderr == ""
    assert (tmp_path / "rows.ipfix").stat().st_size > templates


def test_the_report(cluster):
    command = ("report", "--dir", cluster.dir, "--src-site", NORTH, "--period")
    (line,) = csv.DictReader(sojourn(*command, "2026-01").stdout.splitlines())
    assert (line["start"], line["end"]) == ("2026-01-01 00:00:00", "2026-02-01 00:00:00")
    assert (line["carrier"], line["sent"], line["loss_percent"]) == ("Blue", "2000", "5")
    assert (line["loss_outcome"], line["delay_outcome"], line["outcome"]) == ("breached", "met", "breached")
    assert "Tromsø &#60;1&#62;" in sojourn(*command, "2026", "--format", "html").stdout
    assert cluster.get("report", **WINDOW)["lines"][0]["coverage_percent"] == 100


def decode_ipfix(file):
    """tshark's reading of each record, as lists of values by field."""
    decoded = subprocess.run(
        ["tshark", "-r", file, "-T", "json", "--no-duplicate-keys"], capture_output=True, check=True
    )
    assert b"_ws.malformed" not in decoded.stdout
    sets = (part for frame in json.loads(decoded.stdout) for part in frame["_source"]["layers"]["cflow"].values())
    return [
        record for part in sets if isinstance(part, dict) for name, record in part.items() if name.startswith("Flow ")
    ]


def test_tshark_reads_the_ipfix_export(cluster, tmp_path):
    sojourn("export", "--dir", cluster.dir, *SELECTION, "--to", tmp_path / "flows.ipfix")
    records = decode_ipfix(tmp_path / "flows.ipfix")
    assert len(records) == SECONDS * 2
    assert [record.get("cflow.dstaddrv6") for record in records].count("2001:db8:1::9") == SECONDS
    for record in (record for record in records if record["cflow.dstport"] == "7001"):
        assert (record["cflow.srcaddr"], record["cflow.packets"], record["cflow.ip_dscp"]) == ("10.2.0.7", "50", "46")
        # This tshark is older than RFC 9951, so it lists the delays with the private elements, in template order.
        raw = [bytes.fromhex(value.replace(":", "")) for value in record["cflow.enterprise_private_entry"]]
        numbers = [int.from_bytes(value) for value in raw]
        assert numbers[:3] == [45, 5, 0]
        assert b" ".join(raw[3:7]).decode() == f"{NORTH} ops wan north-h1"
        assert numbers[8:13] == [DELAY_US, DELAY_US, DELAY_US, 50 * DELAY_US, 45]
    assert {(int(one["cflow.inputint"]) > 0, one["cflow.sampling_interval"]) for one in records} == {(True, "1")}
    fields = ["-T", "fields", "-e", "cflow.template_ipfix_field_type"]
    assert b",530,531,532,533" in subprocess.check_output(["tshark", "-r", tmp_path / "flows.ipfix", *fields])


def test_an_export_refuses_a_destination_that_names_another_format(cluster, tmp_path):
    command = ("export", "--dir", cluster.dir, *SELECTION, "--to")
    for name in "x.parquet", "x.CSV", "x.ipfix.gz":
        refusal = sojourn(*command, tmp_path / name, check=False)
        assert refusal.returncode != 0 and "writes only IPFIX" in refusal.stderr
        assert not (tmp_path / name).exists()
    assert "cannot send to file://" in sojourn(*command, f"file://{tmp_path}/x.ipfix", check=False).stderr
    for name in "x.ipfix", "x", "x.ipfix.1", "flows.2026-01-31":
        sojourn(*command, tmp_path / name)
        assert (tmp_path / name).read_bytes().startswith(b"\0\x0a")


def test_an_export_counts_each_packet_once_unless_all_segments_are_asked_for(cluster, tmp_path):
    def packets(*options):
        selection = [word for word in SELECTION if word not in ("--segment", "wan")]
        sojourn("export", "--dir", cluster.dir, *selection, *options, "--to", tmp_path / "flows.ipfix")
        return sum(int(record["cflow.packets"]) for record in decode_ipfix(tmp_path / "flows.ipfix"))

    assert packets() == 100 * SECONDS
    assert packets("--segment", "all") == 2 * 100 * SECONDS


@pytest.mark.parametrize("kind", [socket.SOCK_STREAM, socket.SOCK_DGRAM])
def test_ipfix_over_the_network(cluster, tmp_path, kind):
    with socket.socket(type=kind) as server:
        server.bind(("127.0.0.1", 0))
        is_tcp = kind == socket.SOCK_STREAM
        if is_tcp:
            server.listen()
        to = f"{'tcp' if is_tcp else 'udp'}://127.0.0.1:{server.getsockname()[1]}"
        sojourn("export", "--dir", cluster.dir, *SELECTION, "--rows", "path", "--to", to)
        source = server.accept()[0] if is_tcp else server
        source.setblocking(False)
        (tmp_path / "paths.ipfix").write_bytes(source.makefile("rb").read())
    assert [record["cflow.packets"] for record in decode_ipfix(tmp_path / "paths.ipfix")] == ["100"] * SECONDS


def test_ipfix_over_udp_keeps_to_the_size_and_repeats_its_templates(cluster, tmp_path):
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.1", 0))
        server.settimeout(20)
        command = ["export", "--dir", cluster.dir, "--to", f"udp://127.0.0.1:{server.getsockname()[1]}"]
        sojourn(*command, *SELECTION, "--udp-size", 464)
        messages = []
        while select.select([server], [], [], 0)[0]:
            messages.append(server.recv(2000))
        assert max(map(len, messages)) <= 464
        (tmp_path / "flows.ipfix").write_bytes(b"".join(messages))
        assert len(decode_ipfix(tmp_path / "flows.ipfix")) == 2 * SECONDS

        exporter = cluster.spawn([SOJOURN, *command, "--follow", "--template-interval", 1])
        first_templates = server.recv(2000)[16:]
        wait_for(lambda: server.recv(2000)[16:] == first_templates)
        exporter.kill()


def test_ipfix_over_tcp_waits_the_retry_interval_after_a_failed_dial(cluster):
    for options, seconds in ([], 60), (["--retry-interval", 5], 5):
        with socket.create_server(("127.0.0.1", 0)) as server:
            server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
            server.settimeout(60)
            to = f"tcp://127.0.0.1:{server.getsockname()[1]}"
            command = [SOJOURN, "export", "--dir", cluster.dir, *SELECTION, "--to", to, "--follow", *options]
            exporter = cluster.spawn(command, stderr=subprocess.PIPE, text=True)
            with server.accept()[0] as link:
                server.shutdown(socket.SHUT_RDWR)  # It keeps the port, and refuses from now on.
                read_until_the_first_rows(link)
            waits = (int(found[1]) for line in exporter.stderr if (found := re.search(r"again in (\d+) s", line)))
            assert [next(waits), next(waits)] == [1, seconds]
            exporter.kill()


def read_until_the_first_rows(link):
    while int.from_bytes((head := link.recv(18, socket.MSG_WAITALL))[16:]) == 2:
        link.recv(int.from_bytes(head[2:4]) - len(head), socket.MSG_WAITALL)


def test_a_limit_with_a_cursor_file_takes_whole_pages(cluster, tmp_path):
    command = ["flows", "--dir", cluster.dir, *SELECTION, "--format", "jsonl", "--follow", "--limit", 1]
    rows = []
    while len(rows) < 2 * SECONDS:
        rows += sojourn(*command, "--cursor-file", tmp_path / "place").stdout.splitlines()
    assert len(set(rows)) == len(rows)


def test_ipfix_over_tcp_sends_again_what_a_receiver_did_not_read(cluster, tmp_path):
    command = ["export", "--dir", cluster.dir, *SELECTION, "--to"]
    sojourn(*command, tmp_path / "whole.ipfix")
    size = (tmp_path / "whole.ipfix").stat().st_size
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
        server.settimeout(60)
        exporter = subprocess.Popen([SOJOURN, *command, f"tcp://127.0.0.1:{server.getsockname()[1]}", "--follow"])
        try:
            with server.accept()[0] as link:
                read_until_the_first_rows(link)
            with server.accept()[0] as link:
                (tmp_path / "flows.ipfix").write_bytes(link.recv(size, socket.MSG_WAITALL))
        finally:
            exporter.kill()
    assert len(decode_ipfix(tmp_path / "flows.ipfix")) == 2 * SECONDS


def test_so_it_does_for_one_that_shut_its_own_side_at_once(cluster):
    row, asked, has_shut = cluster.rows("flows", **WINDOW)[0], queue.Queue(), threading.Event()

    class Pages(http.server.BaseHTTPRequestHandler):
        """No row, one that the receiver leaves unread, and more than it has room for."""

        def do_GET(self):
            place = int(dict(urllib.parse.parse_qsl(self.path.partition("?")[2])).get("cursor") or 0)
            asked.put(place)
            assert place == 0 or has_shut.wait(60)
            rows = [row] * {1: 1, 2: 5000}.get(place, 0)
            body = json.dumps({"rows": rows, "next": str(place + 1), "unavailable": []}).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with http.server.HTTPServer(("127.0.0.1", 0), Pages) as api, socket.create_server(("127.0.0.1", 0)) as server:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        server.settimeout(60)
        threading.Thread(target=lambda: [api.handle_request() for _ in range(4)], daemon=True).start()
        ends = ["--api", f"http://127.0.0.1:{api.server_port}", "--to", f"tcp://127.0.0.1:{server.getsockname()[1]}"]
        exporter = subprocess.Popen([SOJOURN, "export", *ends, "--start", "0", "--follow"])
        try:
            with server.accept()[0] as link:
                link.shutdown(socket.SHUT_WR)
                has_shut.set()
                assert [asked.get(timeout=60) for _ in range(3)] == [0, 1, 2]
                wait_for(lambda: len(link.recv(8192, socket.MSG_PEEK)) == 8192)
            with server.accept()[0]:
                assert asked.get(timeout=60) <= 1
        finally:
            exporter.kill()


def test_a_command_moves_on_from_a_collector_that_is_cut_off(cluster):
    class CutOff(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            note = "the newest rows of a <-> b: c9 reaches neither etcd nor every other collector"
            body = json.dumps({"rows": [], "next": None, "unavailable": [note]}).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with http.server.HTTPServer(("127.0.0.1", 0), CutOff) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        apis = f"http://127.0.0.1:{server.server_port},{cluster.collectors[0]['api']}"
        assert len(sojourn("paths", "--api", apis, *SELECTION, "--format", "jsonl").stdout.splitlines()) == SECONDS
