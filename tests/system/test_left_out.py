"""`verify` says whether an export leaves rows out."""

import json

from harness import sojourn
from known_traffic import START
from test_report import CASES, Traffic, network_of


def test_verify_names_a_row_that_was_left_out(start_cluster, tmp_path):
    one_path = {"one": CASES["dead"]}
    cluster, traffic = start_cluster(network_of(one_path, ""), 1), Traffic(one_path)
    for tick in range(500):
        traffic.send("one", tick / 50 + 0.005, lost=tick // 50 == 5)
    traffic.play(cluster, 0, 10)
    rows = cluster.rows(start=START, end=START + 10, segment="wan", src_site="one-a", state="final")
    live, saved = ["--dir", cluster.dir, "--save-evidence", tmp_path / "proof"], ["--evidence", tmp_path / "proof"]

    def verify(some, source):
        return sojourn("verify", "-", *source, input="\n".join(map(json.dumps, some))).stdout

    assert "It leaves out no final row" in verify(rows, live)
    assert "cannot show that the export leaves no row out" in verify(rows, saved)
    for source in saved, live:
        said = verify([row for row in rows if not row["lost"]], source)
        assert "INCOMPLETE: the export leaves out 1 of" in said
        assert f"second {START + 5}, one-a to one-b, wan from {rows[5]['from']}: lost 50 of 50" in said
