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


def case(script):
    """A script's second line names its bug, and then says `slow` or `open` if it is."""
    text = script.read_text()
    bug, *traits = text.splitlines()[1].removeprefix("# bug: ").split(", ")
    assert re.fullmatch(r"[\w-]+", bug) and set(traits) <= {"slow", "open"}, f"{script} has no valid `# bug:` line"
    marks = [pytest.mark.xfail("open" in traits, reason="a known issue", strict=True, raises=AssertionError)]
    for variable, release in OLD_RELEASES.items():
        if re.search(rf"\b{variable}\b", text) and variable not in os.environ:
            marks.append(pytest.mark.skip(reason=f"set {variable} to the program of {release}"))
    is_wanted = "slow" not in traits or "ALL_FINDS" in os.environ
    return pytest.param(script, marks=marks, id=f"{script.parent.name}/{script.stem}:{bug}") if is_wanted else None


@pytest.mark.skipif(os.geteuid() != 0, reason="the scripts make namespaces, which takes root")
@pytest.mark.parametrize("find", list(filter(None, map(case, sorted(HERE.glob("*/*.py"))))))
def test_the_promise_holds(find, tmp_path):
    log = tmp_path / "log"
    with log.open("w") as output:
        script = subprocess.Popen(
            [HERE.parent / "rig" / "run", find],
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
