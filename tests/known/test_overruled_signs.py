"""Open bugs in which the captures hold a sign that the row sets aside. Each number has a file in journal/bugs/."""

from dataclasses import replace

from frames import Packet, plain
from players import analyze
from taps import MS, S, T0, World
from test_cover_limits import answer_to, of_four_flows
from test_disabled_units import passes
from test_odd_captures import totals
from test_two_truths import by_a_relay


def test_capture_1_a_wrong_checksum_does_not_count_a_cut_copy_twice():
    assert passes("packet_test", "AWrongChecksum")


def test_b22_rare_edits_that_the_far_tap_does_not_sample_are_not_loss(tmp_path):
    world = World({"a": "h1", "b": "h1"}, one_in=16)
    for n in range(30_000):
        world.taps["b-h1"].rewrite = lambda packet: replace(packet, payload=b"censored") if n % 400 == 0 else packet
        world.send(T0 + n * MS // 5, "a", "b", of_four_flows(world, n))
    world.chatter(T0 - S, T0 + 10 * S)
    assert totals(analyze(world, tmp_path))["lost"] == 0


def test_b25_web_polls_that_a_router_answers_are_not_loss(tmp_path):
    world = World({"a": "h1", "b": "e1"}, one_in=16)
    for n in range(50_000):
        packet = of_four_flows(world, n)
        world.send(T0 + n * MS // 12, "a", "b", packet)
        world.send(T0 + n * MS // 12, "b", "a", answer_to(packet))
    for n in range(160):
        time, poll = T0 + S + n * 15 * MS, replace(world.packet("a", "b", dst_port=443), dst="10.2.0.20")
        world.send(time, "a", "b", poll, reach=1)
        world.taps["a-h1"].hear(time + 42 * MS, plain(replace(answer_to(poll), payload=b"up")))
    world.chatter(T0 - S, T0 + 8 * S)
    assert totals(analyze(world, tmp_path), "end_to_end")["lost"] == 0


def test_b137_a_thin_relayed_flow_has_no_more_loss_than_it_had(tmp_path):
    world = World({"a": "e1", "b": "e1"})
    far = world.taps["b-e1"]
    for n in range(2000):
        world.send(T0 + n * 10 * MS, "a", "b", of_four_flows(world, n))
        world.send(T0 + n * 10 * MS, "b", "a")
    far.rewrite = by_a_relay
    for n in range(20):
        time = T0 + n * S + 505 * MS
        world.send(time, "a", "b", world.packet("a", "b", src_port=40_000, dst_port=514), reach=2 - n % 2)
        far.hear(time + 800 * MS, plain(Packet("10.2.7.1", "10.2.7.2", dst_port=514, payload=b"log %d" % n)))
    world.chatter(T0 - S, T0 + 24 * S)
    rows = [row for row in analyze(world, tmp_path) if row["time"] % 2 == T0 // S % 2]
    assert totals(rows)["lost"] == 0
