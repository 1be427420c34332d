"""Packets that have few bits of their own beside those which a firewall may change."""

import struct
from dataclasses import replace

from players import analyze
from taps import MS, S, T0, US
from translated import Translated, fates


def test_ipv6_acks_that_share_a_core_are_told_apart_or_else_unknown(tmp_path):
    """Two of a burst of twelve have one digest about once in 120 bursts."""
    world, bursts, dropped = Translated(), 2000, 0
    for n in range(12 * bursts):
        stamps = b"\1\1\x08\x0a" + struct.pack("!II", n // 12, 0)
        ack = world.packet("a", "b", v6=True, proto=6, src_port=30000, payload=b"", ack=2856 * n, tcp_options=stamps)
        is_dropped = world.random.random() < 0.05
        dropped += is_dropped
        world.send(T0 + n // 12 * 4 * MS + n % 12 * 20 * US, "a", "b", ack, reach=2 - is_dropped)
    world.chatter(T0 - S, T0 + 12 * S)
    found = fates(analyze(world, tmp_path))
    assert 0.99 * dropped <= found["lost"] <= dropped
    assert 0.998 * (12 * bursts - dropped) <= found["delivered"] <= 12 * bursts - dropped


def test_a_renumbered_empty_segment_leaves_the_same_captures_as_a_loss_and_an_orphan_with_its_ip_id():
    """So no rule can give a flow's only such segment a smaller chance of a false match than its 16 bits do."""

    def captures(sightings):
        world = Translated()
        for tap, time, segment in sightings:
            world.carry(time, (tap, segment))
        return [tap.pcap() for tap in world.taps.values()]

    sent = Translated().packet("a", "b", proto=6, payload=b"", seq=1000, ip_id=77)
    renumbered = [("a-h1", T0, sent), ("b-h1", T0 + 10 * MS, replace(sent, seq=sent.seq + 5000))]
    # With no firewall: that one is lost, and the near tap misses a later one, for which the ID has come round.
    later = Translated().packet("a", "b", proto=6, payload=b"", seq=6000, ip_id=77)
    assert captures(renumbered) == captures([("a-h1", T0, sent), ("b-h1", T0 + 10 * MS, later)])
