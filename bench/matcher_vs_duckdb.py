#!/usr/bin/env python3
"""Runs the matcher and DuckDB alternately on the same records, and compares their totals and their CPU time.

usage: bench/matcher_vs_duckdb.py [--bench build/bin/matcher_bench] [--duckdb duckdb] [--runs 3]
"""

import argparse
import re
import statistics
import subprocess
import sys
import tempfile

# One row for each flow, second and segment, from one GROUP BY digest. Loading is not timed.
QUERY = """
SET threads = 1;
CREATE TABLE rec AS FROM read_csv('{csv}', header = false,
  columns = {{probe: 'UTINYINT', digest: 'UBIGINT', ts: 'BIGINT', flow: 'UINTEGER'}});
.timer on
CREATE TEMP TABLE result AS
WITH g AS (
  SELECT min(flow) AS flow,
         min(CASE WHEN probe = 0 THEN ts END) AS t0, min(CASE WHEN probe = 1 THEN ts END) AS t1,
         min(CASE WHEN probe = 2 THEN ts END) AS t2, min(CASE WHEN probe = 3 THEN ts END) AS t3
  FROM rec GROUP BY digest
), w AS MATERIALIZED (
  SELECT *, t0 // 1000000000 AS sec FROM g WHERE t0 IS NOT NULL
), s AS (
  SELECT flow, sec, 0 AS seg, t1 - t0 AS delay FROM w
  UNION ALL SELECT flow, sec, 1, t2 - t1 FROM w WHERE t1 IS NOT NULL
  UNION ALL SELECT flow, sec, 2, t3 - t2 FROM w WHERE t2 IS NOT NULL
  UNION ALL SELECT flow, sec, 3, t3 - t0 FROM w
)
SELECT flow, sec, seg, count(*) AS sent, count(delay) AS matched,
       min(delay) AS dmin, avg(delay) AS dmean, max(delay) AS dmax, quantile_disc(delay, 0.99) AS p99
FROM s GROUP BY flow, sec, seg;
.timer off
.mode list
SELECT format('totals: {{}} rows, {{}} sent, {{}} matched, {{}} p99 sum',
              count(*), sum(sent)::BIGINT, sum(matched)::BIGINT, (sum(p99) // 1000)::BIGINT) AS line FROM result;
"""


def find(pattern: str, text: str) -> tuple[str, ...]:
    found = re.search(pattern, text)
    if found is None:
        sys.exit(f"expected {pattern!r} in:\n{text}")
    return found.groups()


def output_of(command: list[str], script: str = "") -> str:
    return subprocess.run(command, input=script, stdout=subprocess.PIPE, text=True, check=True).stdout


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bench", default="build/bin/matcher_bench")
    parser.add_argument("--duckdb", default="duckdb")
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()

    ours: list[float] = []
    theirs: list[float] = []
    with tempfile.NamedTemporaryFile(suffix=".csv") as csv:
        for _ in range(arguments.runs):
            matcher = output_of([arguments.bench, "batch", csv.name])
            duckdb = output_of([arguments.duckdb], QUERY.format(csv=csv.name))
            records, seconds = find(r"(\d+) records, ([\d.]+) CPU", matcher)
            ours.append(int(records) / float(seconds) / 1e6)
            theirs.append(int(records) / sum(map(float, find(r"user ([\d.]+) sys ([\d.]+)", duckdb))) / 1e6)
            totals = [find(r"totals: (.*)", text)[0] for text in (matcher, duckdb)]
            if totals[0] != totals[1]:
                sys.exit(f"the totals differ:\n  matcher: {totals[0]}\n  DuckDB:  {totals[1]}")
            print(f"matcher {ours[-1]:.2f}, DuckDB {theirs[-1]:.2f} M records per CPU second; both give {totals[0]}")
    print(f"the matcher is {statistics.median(ours) / statistics.median(theirs):.2f} times as fast")


if __name__ == "__main__":
    main()
