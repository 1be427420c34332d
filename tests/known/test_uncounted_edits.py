"""Rare edits where the two taps' counts are too ragged to show one packet (journal/bugs/B22.md)."""

import random

from players import analyze
from taps import MS
from test_odd_captures import totals
from test_rare_edits import busy_world


def test_b22_rare_edits_are_not_loss_where_most_packets_overtake_others(tmp_path):
    chance = random.Random(1)
    world = busy_world(is_edited=lambda n: n % 400 == 0, delay=lambda n: 20 * MS + chance.randrange(2 * MS))
    assert totals(analyze(world, tmp_path))["lost"] == 0
