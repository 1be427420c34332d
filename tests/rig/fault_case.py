"""A small cluster of three collectors, with live probes, in a temporary folder."""

import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from rig.fault_cluster import SOJOURN, Rig, fetch, isolate, sh  # noqa: F401
from rig.fault_world import World  # noqa: F401

CONTROL = "--control" in sys.argv


class Case(Rig):
    def until(self, second):
        time.sleep(max(0, self.t0 + second - time.time()))

    def rows(self, route, collector="c1", **ask):
        rows, cursor = [], {}
        while True:
            page = self.get(collector, route, **ask, **cursor)
            rows += page["rows"]
            if not page["next"]:
                return rows
            cursor = {"cursor": page["next"]}

    def truth(self, path, start, end):
        """The packets sent and lost on a (source, destination, segment, from)."""
        lines = [
            list(map(int, line.split()))
            for line in subprocess.check_output([*self.tap_command(), "truth", str(end)], text=True).splitlines()
        ]
        own = [v for v in lines if tuple(self.world.labels[v[0]][:4]) == path and start <= v[1] < end]
        return sum(v[2] for v in own), sum(v[2] - v[3] for v in own)

    def etcd_leader(self):
        keys = self.dir / "secrets"
        curl = f"curl -sm 3 --noproxy '*' --cacert {keys}/etcd-ca.pem --cert {keys}/etcd-client/c1.pem"
        for name in self.etcd:
            said = sh(f"{curl} --key {keys}/etcd-client/c1.key https://{self.ip[name]}:2379/metrics", False).stdout
            if "\netcd_server_is_leader 1" in said:
                return name

    def command(self, *words):
        return subprocess.run([SOJOURN, *map(str, words)], capture_output=True, text=True, timeout=100)

    def spawn(self, name, *words):
        """Its output is appended to the files NAME.out and NAME.err."""
        with open(self.out / f"{name}.out", "a") as out, open(self.out / f"{name}.err", "a") as err:
            return subprocess.Popen([SOJOURN, *map(str, words)], stdout=out, stderr=err, start_new_session=True)

    def apply(self, text):
        """The collectors' own --config file stays as it was."""
        (self.dir / "new.toml").write_text(text)
        return sh(
            f"{SOJOURN} apply --secrets {self.dir}/secrets --config {self.dir}/new.toml --collector "
            f"c3={self.ip['c3']}:7441"
        )

    def final_through(self, second):
        if not self.wait(
            lambda: ((self.get("c1", "status") or {}).get("oldest_unfinished") or 0) > self.t0 + second,
            max(0, self.t0 + second - time.time()) + 60,
        ):
            raise RuntimeError("the seconds did not turn final")


def main(play, world, **shape):
    """play(case) returns whether the promise held, and what it saw."""
    isolate()
    folder, case, code = tempfile.mkdtemp(prefix="record-"), None, 2
    try:
        world.spells = world.spells or []
        case = Case(folder, world, **shape)
        case.up()
        held, saw = play(case)
        print(("held: " if held else "BUG: ") + saw)
        code = 0 if held else 1
    except BaseException:
        traceback.print_exc()
        print("the harness failed")
    finally:
        if case:
            case.close()
        shutil.rmtree(folder, ignore_errors=True)
        sys.stdout.flush()
        os._exit(code)
