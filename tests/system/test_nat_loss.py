"""Across a NAT, what is dropped is lost, and what arrives is not."""

import struct
import subprocess
import sys
from dataclasses import replace

import pytest
from frames import Packet, checksum, ethernet, ip
from harness import ROOT, sojourn
from players import analyze
from taps import MS, S, T0
from test_cover_limits import answer_to
from translated import Translated, fates


@pytest.mark.parametrize("one_in", [1, 16])
@pytest.mark.parametrize("nat", ["far-site", "carrier"])
def test_an_outage_is_loss_while_the_way_back_goes_on_through_a_nat(tmp_path, nat, one_in):
    world = Translated(one_in)
    for n in range(5600):
        time, packet = T0 + n * S // 400, world.packet("a", "b", src_port=7000)
        near = replace(packet, dst="198.51.2.1") if nat == "far-site" else packet
        far = replace(packet, src="192.0.2.7") if nat == "carrier" else packet
        world.carry(time, *[("a-h1", near), ("b-h1", far)][: 1 if 1600 <= n < 4000 else 2])
        world.carry(time, ("b-h1", answer_to(far)), ("a-h1", answer_to(near)))
    world.chatter(T0 - S, T0 + 18 * S)
    found = fates(analyze(world, tmp_path))
    assert set(found) <= {"delivered", "lost", "unknown", "packets_rewritten"}
    assert found["lost"] == 2400 if one_in == 1 else found["lost"] > 100


def test_a_client_behind_a_carriers_nat_hides_no_outage_of_its_servers_neighbour(tmp_path):
    world = Translated()
    world.background(14)
    for n in range(1400):
        time, question = T0 + n * 10 * MS, world.packet("a", "b", src_port=41000, dst_port=6001)
        public = replace(question, src="192.0.2.7")
        world.carry(time, ("a-h1", question), ("b-h1", public))
        world.carry(time + 11 * MS, ("b-h1", answer_to(public)), ("a-h1", answer_to(question)))
        other = replace(world.packet("a", "b", src_port=42000, dst_port=5004), src="10.1.3.3", dst="10.2.0.2")
        world.send(time, "a", "b", other, reach=1 if 400 <= n < 1000 else 2)
    assert fates(analyze(world, tmp_path), dst_port=5004) == {"delivered": 800, "lost": 600}


@pytest.mark.parametrize("fields", [{"proto": 1}, {"dst_port": 161}], ids=["pings", "polls"])
def test_questions_that_are_dropped_before_a_nat_are_lost(tmp_path, fields):
    world = Translated()
    world.background(10)
    for n in range(200):
        time, far = T0 + n * 50 * MS, world.packet("a", "b", ip_id=n + 1, **fields)
        near = replace(far, dst="198.51.2.1")
        world.carry(time, *[("a-h1", near), ("b-h1", far)][: 1 if n % 20 == 10 else 2])
        for tap, question, delay in (("b-h1", far, 11), ("a-h1", near, 21)) if n % 20 != 10 else ():
            answer = answer_to(question)
            body = icmp(0, 0, answer.payload) if answer.proto == 1 else None
            world.taps[tap].hear(time + delay * MS, [ethernet(ip(answer, body))])
    assert fates(analyze(world, tmp_path), **fields) == {"delivered": 190, "lost": 10}


def icmp(kind, code, data):
    rest = bytes(4) + data
    return struct.pack("!2BH", kind, code, checksum(bytes([kind, code, 0, 0]) + rest)) + rest


@pytest.mark.parametrize("one_in, per_second", [(1, 100), (4, 20), (4, 2000)])
@pytest.mark.parametrize("public_port", [9000, 61000])
def test_icmp_errors_whose_quotes_a_nat_translates_are_not_lost(tmp_path, one_in, per_second, public_port):
    world = Translated(one_in)
    world.background(16, per_second)
    for n in range(320):
        time, inside = T0 + n * 50 * MS, world.packet("b", "a", src_port=5140, ip_id=n + 1)
        outside = replace(inside, dst="198.51.1.1", dst_port=public_port)
        world.carry(time, ("b-h1", outside), ("a-h1", inside))
        for tap, quoted, delay in (("a-h1", inside, 11), ("b-h1", outside, 31)) if n % 10 == 0 else ():
            error = ip(Packet(quoted.dst, quoted.src, 1, ip_id=n + 1), icmp(3, 3, ip(quoted)))
            world.taps[tap].hear(time + delay * MS, [ethernet(error)])
    found = fates(analyze(world, tmp_path), proto=1)
    assert set(found) == {"delivered"}


def test_pings_that_a_nats_site_never_gets_are_lost_though_the_path_is_sampled(tmp_path):
    world = Translated(4)
    for n in range(16_000):
        time, inside = T0 + n * MS // 2, world.packet("a", "b", src_port=5140)
        world.carry(time, ("a-h1", inside), ("b-h1", replace(inside, src="198.51.1.1")))
        if n % 100 == 0:
            world.carry(time, ("a-h1", world.packet("a", "b", proto=1)))
    world.chatter(T0 - S, T0 + 12 * S)
    assert set(fates(analyze(world, tmp_path), proto=1)) == {"lost"}


def test_calls_through_a_nat_that_changes_ip_ids_are_not_lost(tmp_path):
    world = Translated(16)
    for n in range(120_000):
        call = world.random.randrange(40)
        packet = world.packet("a", "b", src_port=30000 + call, dst_port=16384 + 2 * call, ip_id=n % 65535 + 1)
        public = replace(packet, src="198.51.1.1", src_port=40000 + call, ip_id=world.random.randrange(1, 65536))
        world.carry(T0 + n * MS // 2, ("a-h1", replace(packet, src=world.host("a", number=1 + call))), ("b-h1", public))
    world.chatter(T0 - S, T0 + 64 * S)
    found = fates(analyze(world, tmp_path))
    assert found["unknown"] > 5000 and found["lost"] == 0


def through_a_hubs_nat(one_in, is_answered, lost_one_in, hubs_own=0):
    """Site c gives a's packets to b an address of its own. The last leg loses some."""
    world = Translated(one_in, {"a": "h1", "b": "h1", "c": "h1 h2"}, {"a": 'via = ["c"]', "b": "link_mbps = 1000"})
    for n in range(8000):
        time, packet = T0 + n * MS, world.packet("a", "b", src_port=5000 + n % 20, ip_id=n + 1)
        public = replace(packet, src="198.51.3.1", src_port=40000 + n % 20)
        way = [("a-h1", packet), ("c-h1", packet), ("c-h2", public), ("b-h1", public)]
        is_lost = lost_one_in and n % lost_one_in == 0
        world.carry(time, *way[: 3 if is_lost else 4])
        if is_answered and not is_lost:
            world.carry(time + 31 * MS, *[(tap, answer_to(seen)) for tap, seen in reversed(way)])
        for _ in range(hubs_own):
            world.send(time, "c", "b", world.packet("c", "b", src_port=6000), via=1)
    world.chatter(T0 - S, T0 + 12 * S)
    return world


@pytest.mark.parametrize("is_answered", [False, True])
def test_only_what_is_dropped_is_lost_where_a_hubs_nat_moves_packets_to_its_own_lane(tmp_path, is_answered):
    rows = analyze(through_a_hubs_nat(1, is_answered, lost_one_in=101), tmp_path)
    found = fates(rows)
    assert found["lost"] == 80 and set(found) == {"lost", "unknown", "packets_rewritten"}
    assert fates(rows, "transit")["lost"] == 0
    assert fates(rows, path=("c", "b")) == {"delivered": 7920, "lost": 80}
    assert not any(cause["reason"] == "tap_missed_packets" for row in rows for cause in row["unknown_because"])


@pytest.mark.parametrize("one_in, hubs_own", [(16, 0), ("auto", 5)])
def test_no_segment_loses_what_a_hubs_nat_delivers_though_few_packets_leave_a_trace(tmp_path, one_in, hubs_own):
    rows = analyze(through_a_hubs_nat(one_in, False, 0, hubs_own), tmp_path)
    assert fates(rows)["unknown"] > 400 and not any(row["lost"] for row in rows)


def test_a_quiet_flow_through_the_nat_of_a_busy_hub_is_not_lost(tmp_path):
    world = Translated("auto", {"a": "h1", "b": "h1", "c": "h1 h2"}, {"a": 'via = ["c"]', "b": "link_mbps = 50"})
    for n in range(48_000):
        world.send(T0 + n * S // 6000, "c", "b", world.packet("c", "b", src_port=6000), via=1)
    for n in range(16):
        packet = world.packet("a", "b", ip_id=n + 1)
        public = replace(packet, src="198.51.3.1")
        world.carry(T0 + n * S // 2, ("a-h1", packet), ("c-h1", packet), ("c-h2", public), ("b-h1", public))
    world.chatter(T0 - S, T0 + 12 * S)
    rows = analyze(world, tmp_path)
    assert fates(rows)["unknown"] == 16 and not any(row["lost"] for row in rows)


def beside_a_hubs_like(taps_passed, has_ids, has_a_companion=False, outage=500):
    """Site c sends the same data as a. So many of a's packets, from 2 s on, pass only so many taps."""
    world = Translated(1, {"a": "h1", "b": "e1 h1", "c": "h1 h2"}, {"a": 'via = ["c"]'})
    way = ["a-h1", "c-h1", "c-h2", "b-h1", "b-e1"]
    for n in range(outage + 200):
        time, packet = T0 + n * 20 * MS, world.packet("a", "b", ip_id=(n + 1) * has_ids)
        for one in (replace(packet, src_port=5000), world.packet("a", "b", dst_port=6000)) * has_a_companion or [
            packet
        ]:
            world.carry(time, *[(tap, one) for tap in way[: taps_passed if 100 <= n < 100 + outage else 5]])
        own = replace(packet, src=world.host("c"), ip_id=(n + 9000) * has_ids)
        world.carry(time + 23 * MS, *[(tap, own) for tap in way[2:]])
    world.chatter(T0 - S, T0 + outage * 20 * MS + 8 * S)
    return world


@pytest.mark.parametrize("has_a_companion", [False, True])
@pytest.mark.parametrize("has_ids", [True, False])
@pytest.mark.parametrize("taps_passed, segments", [(1, "wan leg"), (3, "wan leg"), (4, "ingress")])
def test_a_hub_that_sends_the_same_data_hides_no_loss(tmp_path, taps_passed, segments, has_ids, has_a_companion):
    rows = analyze(beside_a_hubs_like(taps_passed, has_ids, has_a_companion), tmp_path)
    assert {fates(rows, segment)["lost"] for segment in segments.split()} == {1000 if has_a_companion else 500}


def test_a_heartbeat_through_an_untapped_circuit_and_a_hubs_nat_is_not_lost_beside_its_like(tmp_path):
    """The same host sends it from other ports too, and those cross unchanged."""
    world = Translated(1, {"a": "h1", "b": "e1 h1", "c": "h1 h2"}, {"a": 'via = ["c"]'})
    way = ["a-h1", "c-h1", "c-h2", "b-h1", "b-e1"]
    for n in range(150):
        time, beat = T0 + n * 100 * MS, world.packet("a", "b", v6=True, src_port=5000 + n % 3, payload=b"alive")
        public = replace(beat, src=world.host("c", v6=True))
        world.carry(time, *[(tap, beat) for tap in way] if n % 3 else [(way[0], beat), *zip(way[2:], [public] * 3)])
    world.chatter(T0 - S, T0 + 19 * S)
    assert not any(row["lost"] for row in analyze(world, tmp_path))


@pytest.mark.parametrize("has_ids", [False, True])
@pytest.mark.parametrize("hub_sees_it_come", [False, True])
def test_a_heartbeat_that_begins_to_take_a_hubs_nat_is_not_its_own_like(tmp_path, hub_sees_it_come, has_ids):
    world = Translated(1, {"a": "h1", "b": "h1", "c": "h1 h2"}, {"a": 'via = ["c"]'})
    for n in range(100):
        beat = world.packet("a", "b", src_port=5000, payload=b"alive", ip_id=(n + 1) * has_ids)
        public = beat if n < 40 else replace(beat, src="198.51.3.1")
        at_the_hub = [("c-h1", beat)] * (n < 40 or hub_sees_it_come)
        world.carry(T0 + n * 100 * MS, ("a-h1", beat), *at_the_hub, ("c-h2", public), ("b-h1", public))
    world.chatter(T0 - S, T0 + 14 * S)
    assert not any(row["lost"] for row in analyze(world, tmp_path))


def test_a_flow_that_fails_over_to_an_untapped_circuit_and_the_hubs_nat_is_not_lost(tmp_path):
    world = Translated(1, {"a": "h1", "b": "e1 h1", "c": "h1 h2"}, {"a": 'via = ["c"]'})
    way = ["a-h1", "c-h1", "c-h2", "b-h1", "b-e1"]
    for n in range(700):
        time, packet, has_moved = T0 + n * 20 * MS, world.packet("a", "b", ip_id=0), 100 <= n < 600
        world.carry(time, *[(tap, packet) for tap in way[: 1 if has_moved else 5]])
        world.carry(time + 23 * MS, *[(tap, replace(packet, src=world.host("c"))) for tap in way[2:] * has_moved])
    world.chatter(T0 - S, T0 + 18 * S)
    assert not any(row["lost"] for row in analyze(world, tmp_path))


@pytest.mark.parametrize("truth", ["outage-beside-another-flow", "nat-after-an-untapped-circuit"])
def test_datagrams_with_no_ids_that_a_hub_sends_and_never_saw_come_need_a_second_sign(tmp_path, truth):
    """Without the other flow, a second of either truth has the same captures."""
    world = Translated(1, {"a": "h1", "b": "e1 h1", "c": "h1 h2"}, {"a": 'via = ["c"]'})
    way, is_an_outage = ["a-h1", "c-h1", "c-h2", "b-h1", "b-e1"], truth.startswith("outage")
    for n in range(700):
        time, packet = T0 + n * 20 * MS, world.packet("a", "b", ip_id=0, src_port=5000)
        for one in [packet] + [world.packet("a", "b", dst_port=6000)] * is_an_outage:
            world.carry(time, *[(tap, one) for tap in way[: 5 if is_an_outage and not 100 <= n < 600 else 1]])
        world.carry(time + 23 * MS, *[(tap, replace(packet, src=world.host("c"))) for tap in way[2:]])
    world.chatter(T0 - S, T0 + 18 * S)
    assert fates(analyze(world, tmp_path))["lost"] == 1000 * is_an_outage


def test_one_message_to_many_hosts_widens_the_paths_range(tmp_path):
    world = Translated(4)
    for n in range(400):
        message = world.packet("a", "b")
        for host in range(1, 11):
            copy = replace(message, src="fd00:1::1", dst=f"fd00:2::{host}")
            world.send(T0 + n * 10 * MS + host * 1000, "a", "b", copy)
    world.chatter(T0 - S, T0 + 8 * S)
    rows = [row for row in analyze(world, tmp_path) if row["sent"]]
    assert {(bool(row["flow"]), row.get("companions", 0) / row["sent"]) for row in rows} == {(True, 0), (False, 9)}


def test_mixes_of_a_nat_with_thinning_and_an_outage_give_no_wrong_row(tmp_path):
    subprocess.run([sys.executable, "-B", ROOT / "scenarios" / "nat_mix.py", tmp_path, "60"], check=True)
    table = sojourn("scenarios", *tmp_path.glob("*.toml"), "--seeds", 1, "--one-in", 0, check=False, timeout=600).stdout
    assert "60 runs: 0 with a wrong row" in table and " 0 refused" in table, table


def test_a_routers_pings_hide_no_loss_of_a_hosts_where_there_is_no_nat(tmp_path):
    world = Translated()
    world.background(8)
    for n in range(800):
        world.send(T0 + n * 10 * MS, "a", "b", world.packet("a", "b", proto=1), reach=1 if n % 4 == 1 else 2)
        if n % 10 == 0:
            world.carry(T0 + n * 10 * MS, ("b-h1", replace(world.packet("a", "b", proto=1), src="10.1.7.1")))
    assert fates(analyze(world, tmp_path), proto=1) == {"delivered": 600, "lost": 200}


@pytest.mark.parametrize("nat", ["far-site", "carrier"])
def test_a_subnet_that_moves_and_answers_loses_nothing_though_the_tap_still_sees_its_other_name(tmp_path, nat):
    world = Translated()
    world.background(16)
    for n in range(3200):
        time, has_moved = T0 + n * 5 * MS, 800 <= n < 2400
        staying = world.packet("a", "b", src_port=4009)
        seen = replace(staying, src="192.0.2.7") if nat == "carrier" else staying
        world.carry(time, ("a-h1", staying), ("b-h1", seen))
        world.carry(time + 11 * MS, ("b-h1", answer_to(seen)), ("a-h1", answer_to(staying)))
        for host, answers in ((10, True), (12, False)):
            far = replace(world.packet("a", "b", src_port=4000 + host), dst=f"10.2.0.{host}")
            near = replace(far, dst=f"198.51.2.{host}") if nat == "far-site" else far
            world.carry(time, *[("a-h1", near), ("b-h1", far)][: 2 - has_moved])
            if answers:
                world.carry(time + 11 * MS, *[("b-h1", answer_to(far)), ("a-h1", answer_to(near))][has_moved:])
    found = fates(analyze(world, tmp_path))
    assert found["address_moved"] > 0 and found["lost"] == 0


def test_a_flow_that_fails_over_into_the_nat_of_a_hub_that_sends_the_same_data_is_not_lost(tmp_path):
    world = Translated(1, {"a": "h1", "b": "h1", "c": "h1 h2"}, {"a": 'via = ["c"]'})
    way = ["a-h1", "c-h1", "c-h2", "b-h1"]
    for n in range(400):
        time, packet, has_moved = T0 + n * 20 * MS, world.packet("a", "b", src_port=5000), n >= 100
        world.carry(time, *[(tap, packet) for tap in way[: 1 if has_moved else 4]])
        for source in [world.host("c")] + ["198.51.3.1"] * has_moved:
            world.carry(time + 23 * MS, *[(tap, replace(packet, src=source)) for tap in way[2:]])
    world.chatter(T0 - S, T0 + 12 * S)
    assert fates(analyze(world, tmp_path))["lost"] == 0


def a_like_stops_as_its_flow_does(source, taps_passed, is_a_heartbeat):
    """Site c sends the same data as a. From 2 s on, a's packets pass so many taps, and the data comes from `source`."""
    world = Translated(1, {"a": "h1", "b": "h1", "c": "h1 h2"}, {"a": 'via = ["c"]'})
    way, payload = ["a-h1", "c-h1", "c-h2", "b-h1"], {"payload": b"alive"} if is_a_heartbeat else {}
    for n in range(100):
        time, packet = T0 + n * 100 * MS, world.packet("a", "b", src_port=5000, ip_id=0, **payload)
        world.carry(time, *[(tap, packet) for tap in way[: taps_passed if n >= 20 else 4]])
        like = replace(packet, src=source if n >= 20 else world.host("c"))
        world.carry(time + 23 * MS, *[(tap, like) for tap in way[2:]])
    world.chatter(T0 - S, T0 + 14 * S)
    return world


@pytest.mark.parametrize("is_a_heartbeat", [False, True])
@pytest.mark.parametrize("taps_passed", [1, 2])
def test_a_flow_is_not_lost_when_the_hubs_nat_takes_it_just_as_its_like_stops(tmp_path, taps_passed, is_a_heartbeat):
    rows = analyze(a_like_stops_as_its_flow_does("198.51.3.1", taps_passed, is_a_heartbeat), tmp_path)
    assert fates(rows)["unknown"] >= 80 and not any(row["lost"] for row in rows)


def test_two_truths_an_outage_beside_a_like_or_a_nat_that_takes_over_from_it_with_its_address(tmp_path):
    """Whether c's host or c's NAT sends those frames shows in no capture. Unknown would hide a plain outage."""
    world = a_like_stops_as_its_flow_does(Translated(1, dict.fromkeys("abc", "h1")).host("c"), 1, False)
    assert fates(analyze(world, tmp_path)) == {"delivered": 20, "lost": 80}
