"""Runs the scripts with which model testers showed bugs on the real programs (docs/testing.md#finds)."""

import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
LONGEST_S = 1200
OLD_RELEASES = {"OLD": "0.6.0", "RELEASE_0_7": "0.7.0"}


def names_in(file):
    return set(re.sub("#.*", "", (HERE / file).read_text()).split())


SCRIPTS = {path.stem: path for path in sorted(HERE.glob("*/*-[0-9]*.py"))}
OPEN, QUICK = names_in("open.txt"), names_in("quick.txt")


def case(name):
    marks = [pytest.mark.xfail(name in OPEN, reason="a known issue", strict=True, raises=AssertionError)]
    for variable, release in OLD_RELEASES.items():
        if re.search(rf"\b{variable}\b", SCRIPTS[name].read_text()) and variable not in os.environ:
            marks.append(pytest.mark.skip(reason=f"set {variable} to the program of {release}"))
    return pytest.param(name, marks=marks)


def test_the_lists_name_only_scripts_that_exist():
    assert OPEN | QUICK <= SCRIPTS.keys()


@pytest.mark.skipif(os.geteuid() != 0, reason="the scripts make namespaces, which takes root")
@pytest.mark.parametrize("name", [case(name) for name in SCRIPTS if name in QUICK or "ALL_FINDS" in os.environ])
def test_the_promise_holds(name, tmp_path):
    log = tmp_path / "log"
    with log.open("w") as output:
        script = subprocess.Popen(
            [SCRIPTS[name]],
            cwd=HERE.parents[1],
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
    try:
        script.wait(LONGEST_S)
    finally:
        if script.poll() is None:
            os.killpg(script.pid, signal.SIGKILL)
    said = log.read_text(errors="replace")
    # Python too exits 1, after an exception that nothing caught.
    if script.returncode not in (0, 1) or re.search(r"\n[\w.]+(Error|Exception)\b.*\n?\Z", said):
        raise RuntimeError(f"the script gave no verdict:\n{said}")
    assert script.returncode == 0, said
