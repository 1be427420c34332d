"""Rare edits where the two taps' counts are too ragged to show one packet (B22 and B135 in journal/bugs/)."""

import random
from dataclasses import replace

from players import analyze
from taps import MS, S, T0
from test_odd_captures import totals
from test_rare_edits import busy_world
from test_redrawn import with_new_ip_ids
from translated import Translated, fates


def test_b22_rare_edits_are_not_loss_where_most_packets_overtake_others(tmp_path):
    chance = random.Random(1)
    world = busy_world(is_edited=lambda n: n % 400 == 0, delay=lambda n: 20 * MS + chance.randrange(2 * MS))
    assert totals(analyze(world, tmp_path))["lost"] == 0


def test_b135_a_flow_whose_ids_change_is_not_lost_there_though_the_rest_of_its_service_crosses(tmp_path):
    world, chance = Translated(16), random.Random(1)
    for n in range(100_000):
        packet = world.packet("a", "b", src_port=6000, dst_port=5000)
        world.send(T0 + n * MS // 5, "a", "b", replace(packet, dst="10.2.9.1"), wan=9 * MS + chance.randrange(2 * MS))
    for n in range(40):
        world.carry(T0 + n * S // 2, *zip(("a-h1", "b-h1"), with_new_ip_ids(world, n)))
    world.chatter(T0 - S, T0 + 24 * S)
    assert fates(analyze(world, tmp_path), dst=world.host("b"))["lost"] == 0
