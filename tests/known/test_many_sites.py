"""A named hostile case that falls short at 16 sites (journal/bugs/B59.md)."""

from test_sixteen_sites import retransmissions_at_16_sites


def test_b59_counts_that_seem_to_lack_nothing_hide_no_loss(tmp_path):
    done = retransmissions_at_16_sites(tmp_path, seed=2)
    assert done.returncode == 0, done.stdout
