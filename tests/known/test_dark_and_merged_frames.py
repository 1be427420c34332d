"""False loss that a far tap's own frames could rule out. journal/bugs explains the names."""

from dataclasses import replace

import pytest
from frames import plain
from players import analyze
from taps import MS, S, T0, World
from test_captured_interfaces import dark_among_stalls
from test_odd_captures import totals


@pytest.mark.parametrize("seed", [27, 31])
def test_capture_3_a_dark_spell_that_lies_mostly_in_a_stall_is_not_loss(tmp_path, seed):
    assert dark_among_stalls(tmp_path, seed)["lost"] == 0


def test_b27_small_segments_that_a_nic_merges_with_a_true_checksum_are_not_lost(tmp_path):
    """One pair in 400 is merged. The far tap has every byte of the stream, in order."""
    world = World({"a": "h1", "b": "h1"}, one_in=16)
    for n in range(60_000):
        pair = [
            world.packet("a", "b", proto=6, src_port=7000, seq=seq, payload=b"%-200d" % seq)
            for seq in (400 * n, 400 * n + 200)
        ]
        arrivals = pair if n % 400 != 1 else [replace(pair[0], payload=pair[0].payload + pair[1].payload)]
        world.taps["a-h1"].hear(T0 + n * MS, [plain(one)[0] for one in pair])
        world.taps["b-h1"].hear(T0 + (n + 20) * MS, [plain(one)[0] for one in arrivals])
    world.chatter(T0 - S, T0 + 64 * S)
    assert totals(analyze(world, tmp_path))["lost"] == 0
