"""`verify` makes a report again from its hashed sums."""

import json

from harness import sojourn
from known_traffic import START
from test_report import CASES, Traffic, apply, network_of

SETTINGS = """watch = [{name = "telecommand", dst = "10.1.0.9/32", dst_port = 7002}]
sla = [{max_loss_percent = 5}, {watch = "telecommand", max_loss_percent = 1}]
maintenance = [{carrier = "Blue", start = 2026-01-01T00:00:05Z, end = 2026-01-01T00:00:10Z}]
"""


def test_a_report_verifies_with_its_watches_and_an_edited_one_does_not(start_cluster, tmp_path):
    cases = {"works": CASES["idle"], "plain": CASES["plain"]}
    cluster = start_cluster(network_of(cases, SETTINGS), 1)
    traffic = Traffic(cases)
    for tick in range(1000):
        time = tick / 50 + 0.005
        traffic.send("works", time, lost=5 <= time < 14)
        traffic.send("plain", time)
        if tick % 25 == 0:
            traffic.send("works", time + 0.001, lost=tick % 100 == 0, port=7002)
    traffic.play(cluster, 0, 20)
    live, evidence = ("--dir", cluster.dir), tmp_path / "evidence"

    def report(*options):
        return sojourn("report", *live, "--start", START, "--end", START + 20, *options).stdout

    def verify(text, *source):
        return sojourn("verify", "-", *source, input=text, check=False)

    for options in (), ("--src-site", "works-a"), ("--segment", "end_to_end"), ("--carrier", "Blue"):
        as_json, as_csv = report("--format", "json", *options), report(*options)
        said = verify(as_json, *live, "--save-evidence", evidence)
        assert said.returncode == 0, said
        assert verify(as_csv, *live).stdout == said.stdout
        assert verify(json.dumps(json.loads(as_json), indent=1), "--evidence", evidence).stdout == said.stdout
    assert said.stdout.startswith("All 3 lines match")
    assert bytes([10, 1, 0, 9]) not in evidence.read_bytes()

    edits = {
        'watch "telecommand": lost is 1, but the evidence has 8': lambda r: r["lines"][1].update(lost=1),
        'outcome is "met"': lambda r: r["lines"][0].update(outcome="met"),
        "outage_minutes is 9": lambda r: r.update(outage_minutes=9),
        "gives no such line": lambda r: r["lines"].append(r["lines"][0]),
    }
    for finding, edit in edits.items():
        edit(edited := json.loads(as_json))
        for source in live, ("--evidence", evidence):
            refused = verify(json.dumps(edited), *source)
            assert refused.returncode == 1 and finding in refused.stdout, refused
    assert verify(as_csv.replace("breached", "met"), *live).returncode == 1

    narrow = report("--format", "json", "--src-site", "works-a", *options)
    for text in narrow, report("--src-site", "works-a", *options):
        assert "covers only the paths whose src_site is works-a" in verify(text, *live).stdout
    assert "for other sites" in verify(narrow, "--evidence", evidence).stdout
    assert verify(report("--src-site", "plain-b"), *live).returncode == 0
    without_total = {name: value for name, value in json.loads(as_json).items() if name != "total"}
    assert "but not the total" in verify(json.dumps(without_total), *live).stderr
    assert "names a column twice" in verify(as_csv.replace("\n", ",lost\n"), *live).stderr

    version = json.loads(as_json)["network_version"]
    as_of_old = json.dumps({name: value for name, value in json.loads(as_json).items() if name != "network_version"})
    refused = verify(as_of_old, *live)
    assert refused.returncode == 1 and "0.6.0 or earlier cannot be proved" in refused.stderr, refused
    for settings in SETTINGS.replace("= 5", "= 50").replace("00:10Z", "00:12Z").replace("7002", "7001"), "":
        apply(cluster, network_of(cases, settings))
        assert json.loads(report("--format", "json", *options))["lines"] != json.loads(as_json)["lines"]
        assert verify(as_json, *live).stdout == verify(as_csv, *live).stdout == said.stdout
        assert report("--network-version", version, *options) == as_csv
    assert verify(json.dumps(json.loads(as_json) | {"network_version": version + 1}), *live).returncode == 1
    assert "has no version 99" in verify(json.dumps(json.loads(as_json) | {"network_version": 99}), *live).stderr

    evidence.write_bytes(evidence.read_bytes()[:-9])
    assert "damaged" in verify(as_json, "--evidence", evidence).stderr


def test_one_sites_total_does_not_pass_for_the_carriers(start_cluster):
    cases = {"good": CASES["idle"], "bad": CASES["idle"]}
    cluster = start_cluster(network_of(cases, "sla = [{max_loss_percent = 5}]\n"), 1)
    traffic = Traffic(cases)
    for tick in range(200):
        for case in cases:
            traffic.send(case, tick / 10 + 0.005, lost=case == "bad" and tick % 5 == 0)
    traffic.play(cluster, 0, 20)
    report = cluster.get("report", carrier="Blue", src_site="good-a", start=START, end=START + 20)
    report.pop("only_src_site", None)
    refused = sojourn("verify", "-", "--dir", cluster.dir, input=json.dumps(report), check=False)
    assert refused.returncode == 1 and "true only of the paths whose src_site is good-a" in refused.stderr, refused
    # A true report of 0.7.0 has the same bytes, so it must not be called altered.
    assert "cannot be proved" in refused.stderr and "do not match" not in refused.stderr


def test_a_carriers_report_with_one_source_has_the_hash_of_that_sources_sums(start_cluster):
    """0.7.0 printed that one."""
    cases = {"blue": CASES["idle"], "green": CASES["plain"]}
    cluster, traffic = start_cluster(network_of(cases, ""), 1), Traffic(cases)
    for tick in range(50):
        for case in cases:
            traffic.send(case, tick / 10 + 0.005)
    traffic.play(cluster, 0, 5)

    def proof(**sites):
        report = cluster.get("report", carrier="Blue", start=START, end=START + 5, **sites)
        report["lines"] = [line for line in report["lines"] if line["sent"]]
        return sojourn("verify", "-", "--dir", cluster.dir, input=json.dumps(report)).stdout

    assert proof() == proof(src_site="blue-a", dst_site="blue-b")
