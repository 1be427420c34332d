"""A named hostile case on a larger network than its own."""

from harness import ROOT, HarnessError, sojourn


def retransmissions_at_16_sites(folder, seed):
    text = (ROOT / "scenarios" / "cases" / "retransmissions.toml").read_text()
    case = folder / "retransmissions.toml"
    case.write_text(text.replace("[traffic]", "[sites]\ncount = 16\n[traffic]\npackets_per_second = 40000"))
    done = sojourn("scenarios", case, "--seed", seed, "--seeds", 1, "--one-in", 16, check=False)
    if "1 runs:" not in done.stdout or " 0 refused" not in done.stdout:
        raise HarnessError(done.stdout + done.stderr)
    return done


def test_retransmissions_hide_no_loss(tmp_path):
    done = retransmissions_at_16_sites(tmp_path, seed=1)
    assert done.returncode == 0, done.stdout
