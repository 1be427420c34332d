"""Named hostile cases that fall short at 16 sites (journal/bugs/B59.md)."""

from harness import ROOT, HarnessError, sojourn


def test_b59_retransmissions_hide_no_loss_at_16_sites(tmp_path):
    text = (ROOT / "scenarios" / "cases" / "retransmissions.toml").read_text()
    case = tmp_path / "retransmissions.toml"
    case.write_text(text.replace("[traffic]", "[sites]\ncount = 16\n[traffic]\npackets_per_second = 40000"))
    done = sojourn("scenarios", case, "--seeds", 1, "--one-in", 16, check=False)
    if "1 runs: 0 with a wrong row" not in done.stdout:
        raise HarnessError(done.stdout + done.stderr)
    assert done.returncode == 0
