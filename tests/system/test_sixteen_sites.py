"""A named hostile case on a larger network than its own."""

import pytest
from harness import ROOT, HarnessError, sojourn


def retransmissions_at_16_sites(folder, seed):
    text = (ROOT / "scenarios" / "cases" / "retransmissions.toml").read_text()
    case = folder / "retransmissions.toml"
    case.write_text(text.replace("[traffic]", "[sites]\ncount = 16\n[traffic]\npackets_per_second = 40000"))
    done = sojourn("scenarios", case, "--seed", seed, "--seeds", 1, "--one-in", 16, check=False)
    if "1 runs:" not in done.stdout or " 0 refused" not in done.stdout:
        raise HarnessError(done.stdout + done.stderr)
    return done


@pytest.mark.parametrize("seed", [1, 2])
def test_retransmissions_hide_no_loss(tmp_path, seed):
    """At seed 2 a sample beside a lost one is overtaken, so that the taps' counts seem to lack nothing there."""
    done = retransmissions_at_16_sites(tmp_path, seed)
    assert done.returncode == 0, done.stdout
