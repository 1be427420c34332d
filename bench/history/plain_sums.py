"""The history's one-second rows of `wan` in Parquet, and DuckDB to sum them."""

import json
import re
import subprocess
from pathlib import Path
from typing import Any

Rows = list[dict[str, Any]]

# As fill_history writes them. `delay` and `variation` are maxima.
PATH_COLUMNS = (
    "time: 'INT', src_site: 'TEXT', dst_site: 'TEXT', carrier: 'TEXT', sent: 'INT', lost: 'INT', "
    "delay_sum: 'BIGINT', delay: 'INT', variation: 'INT'"
)
FLOW_COLUMNS = "src: 'TEXT', dst: 'TEXT', src_port: 'INT', dst_port: 'INT', proto: 'INT', dscp: 'INT'"
TABLES = {"paths": PATH_COLUMNS, "flows": f"{PATH_COLUMNS}, {FLOW_COLUMNS}"}


class PlainSums:
    def __init__(self, program: str, folder: Path, cores: int) -> None:
        """Replaces the folder's CSV files with Parquet, in order of time as an export would be."""
        self.program, self.folder, self.cores = program, folder, cores
        for table, columns in TABLES.items():
            if files := list(folder.glob(f"{table}-*.csv")):
                rows = f"FROM read_csv('{table}-*.csv', auto_detect = false, columns = {{{columns}}}) ORDER BY time"
                self.run(f"COPY ({rows}, src_site, dst_site) TO '{table}.parquet';")
                for file in files:
                    file.unlink()

    def run(self, script: str) -> str:
        command = [self.program, "-bail", "-json"]
        script = f"SET threads = {self.cores};\n{script}\n"
        return subprocess.run(
            command, input=script, cwd=self.folder, text=True, stdout=subprocess.PIPE, check=True
        ).stdout

    def timed(self, sql: str) -> tuple[float, Rows]:
        """The time leaves out starting the program, and printing the rows."""
        views = "".join(f"CREATE VIEW {table} AS FROM '{table}.parquet';\n" for table in TABLES)
        said = self.run(f"{views}.timer on\nCREATE TABLE answer AS {sql};\n.timer off\nFROM answer;")
        found = re.fullmatch(r".*?Run Time \(s\): real ([0-9.]+)[^\n]*\n(.*)", said, re.DOTALL)
        if not found:
            raise RuntimeError(f"DuckDB gave no time: {said[:200]}")
        return float(found[1]), json.loads(found[2] or "[]")

    def rows(self, sql: str) -> Rows:
        return self.timed(sql)[1]
