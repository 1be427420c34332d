"""The public interface, judged against traffic and a truth that owe nothing to the emulator."""

import struct
import subprocess
from collections import Counter
from dataclasses import replace

import pytest
from frames import Packet, ethernet, ip, plain, transport
from harness import wait_for
from players import analyze
from taps import MS, S, T0, US, World
from verdicts import judge, key_of

TWO_TAPS = {"a": "h1", "b": "h1"}
FOUR_STAGES = {"a": "e1 h1", "b": "e1 h1"}
TWO_CARRIERS = {"a": "e1 h1 h2", "b": "e1 h1 h2"}
SECONDS = 4


@pytest.fixture(params=[1, 16])
def one_in(request):
    return request.param


def add_traffic(world, loss=0.03, both_ways=True, route=lambda time, src: {}):
    """About 150 packets a second each way, none near the edge of a second. `route` overrides how each is sent."""
    chance = world.random
    for src, dst in [("a", "b"), ("b", "a")][: 1 + both_ways]:
        stages = len(world.stages(src)) + len(world.stages(dst))
        for second in range(SECONDS):
            for offset in sorted(chance.sample(range(30 * MS, 930 * MS), 150)):
                time = T0 + second * S + offset
                packet = world.packet(src, dst, v6=chance.random() < 0.2, proto=chance.choice([6, 17]))
                reach = chance.randrange(1, stages) if chance.random() < loss else stages
                usual = {"wan": 20 * MS + chance.randrange(300 * US), "reach": reach}
                world.send(time, src, dst, packet, **usual | route(time, src))
    world.chatter(T0 - 2 * S, T0 + (SECONDS + 2) * S + world.wait_ms * MS)


def right_totals(world, folder):
    verdict = judge(world, analyze(world, folder))
    assert verdict.wrong[:3] == []
    assert verdict.totals["sent"] > 0 and verdict.totals["uncounted_copies"] == 0
    return verdict.totals


def assert_exact(world, folder, degraded=False):
    totals = right_totals(world, folder)
    assert (totals["unknown"], totals["untimed"], totals["degraded"] > 0) == (0, 0, degraded)


@pytest.mark.parametrize("sites", [FOUR_STAGES, TWO_TAPS, {"a": "e1", "b": "e1"}, {"a": "e1", "b": "e1 h1"}], ids=str)
def test_sites_of_every_shape(sites, one_in, tmp_path):
    world = World(sites, one_in)
    add_traffic(world)
    assert_exact(world, tmp_path)


@pytest.mark.parametrize("packets", [1, 2, 10])
def test_a_few_packets_and_no_other_frame(packets, tmp_path):
    world = World(TWO_TAPS)
    for index in range(packets):
        world.send(T0 + 100 * MS + index * S, "a", "b", reach=1 if index == 3 else 2)
    totals = right_totals(world, tmp_path)
    assert (totals["sent"], totals["lost"], totals["unknown"]) == (2 * packets, totals["truly_lost"], 0)


def test_an_empty_capture_vouches_for_nothing(tmp_path):
    world = World(TWO_CARRIERS)
    add_traffic(world, loss=0, route=lambda time, src: {"reach": 2} if src == "a" else {})
    world.taps["b-h2"].frames.clear()
    wan = [row for row in analyze(world, tmp_path) if (row["segment"], row["from"]) == ("wan", "a-h1")]
    assert wan and all(row["unknown"] == row["sent"] for row in wan)


@pytest.mark.parametrize("wait_ms", [100, 5000])
def test_the_loss_wait_is_exact(wait_ms, tmp_path):
    world = World(FOUR_STAGES, wait_ms=wait_ms)
    delays = [20 * MS] * 30 + [(wait_ms - 3) * MS, (wait_ms + 3) * MS]
    add_traffic(world, route=lambda time, src: {"wan": world.random.choice(delays)})
    assert_exact(world, tmp_path)


ROUTES = {
    "blackout": lambda time, src: {"reach": 2} if src == "a" else {},
    "failover": lambda time, src: {"via": 1, "wan": 50 * MS} if time > T0 + 2 * S else {},
    "spraying": lambda time, src: {"via": 1, "wan": 50 * MS} if time % 2 else {},
    "doubled tap": lambda time, src: {"copies": [(1, 0, 5 * US)] if src == "a" else [(2, 0, 5 * US)]},
    "two taps at a stage": lambda time, src: {"copies": [(2, 1, 50 * US)]},
    "network copies": lambda time, src: {"copies": [(2, 0, 5 * MS), (3, 0, 5 * MS)]} if time % 20 == 0 else {},
}


@pytest.mark.parametrize("name", ROUTES)
def test_routes(name, one_in, tmp_path):
    world = World(TWO_CARRIERS, one_in)
    add_traffic(world, route=ROUTES[name])
    assert_exact(world, tmp_path)


@pytest.mark.parametrize("spacing_us", [10, 1000, 15_000, 30_000, 200_000, 1_990_000])
def test_identical_retransmissions(spacing_us, tmp_path):
    world = World(FOUR_STAGES)
    add_traffic(world)
    for index in range(40):
        packet, time = world.packet("a", "b", proto=6), T0 + 50 * MS + index * 43 * MS
        world.send(time, "a", "b", packet, reach=2 if index & 1 else 4)
        world.send(time + spacing_us * US, "a", "b", packet, reach=2 if index & 2 else 4)
    totals = right_totals(world, tmp_path)
    assert spacing_us < 30_000 or totals["unknown"] + totals["untimed"] == 0


def test_telemetry_that_differs_only_beyond_the_hashed_bytes(tmp_path):
    world = World(FOUR_STAGES)
    frame = world.packet("a", "b")
    for index in range(400):
        packet = replace(frame, payload=bytes(200) + struct.pack("!I", index))
        world.send(T0 + index * 5 * MS, "a", "b", packet, reach=2 if index % 50 == 3 else 4)
    world.chatter(T0 - S, T0 + 5 * S)
    assert_exact(world, tmp_path)


def in_vxlan(packet):
    inner = b"\x08\0\0\0\0\0\1\0" + plain(packet)[0]
    return plain(Packet("192.0.2.1", "192.0.2.2", src_port=5555, dst_port=4789, payload=inner))


def in_fragments(packet):
    whole = transport(packet)
    if len(whole) <= 96 or ":" in packet.src:
        return plain(packet)
    return [ethernet(ip(packet, whole[:96], fragment=0x2000)), ethernet(ip(packet, whole[96:], fragment=96 // 8))]


def behind_tags(packet):
    return [ethernet(ip(packet), tags=b"\x88\xa8\0\5\x81\0\0\7") + b"FCS!"]


@pytest.mark.parametrize("wire", [in_vxlan, in_fragments, behind_tags])
def test_what_changes_in_transit(wire, tmp_path):
    world = World(FOUR_STAGES)
    world.taps["b-h1"].wire = wire
    world.taps["b-h1"].rewrite = lambda packet: replace(packet, dscp=10, ecn=3)
    add_traffic(world)
    assert_exact(world, tmp_path)


@pytest.mark.parametrize("outside", ["10.1.0.77", "198.51.100.1"])
def test_a_nat_is_not_loss(outside, one_in, tmp_path):
    def translate(packet):
        return plain(replace(packet, **{end: outside for end in ("src", "dst") if getattr(packet, end) == "10.1.0.9"}))

    world = World(FOUR_STAGES, one_in)
    world.taps["b-h1"].wire = world.taps["b-e1"].wire = translate
    add_traffic(world, loss=0)
    verdict = judge(world, analyze(world, tmp_path))
    assert verdict.totals["lost"] == 0
    if outside.startswith("10.1."):
        assert not verdict.reasons
    else:
        assert verdict.reasons["packets_rewritten b-h1"] >= SECONDS


@pytest.mark.parametrize("probe", ["a-e1", "b-h1", "b-e1"])
def test_a_blind_tap_is_not_loss(probe, one_in, tmp_path):
    world = World(FOUR_STAGES, one_in)
    world.taps[probe].blind = lambda time: T0 + 1300 * MS < time < T0 + 3100 * MS
    add_traffic(world, loss=0)
    totals = right_totals(world, tmp_path)
    assert totals["doubted"] > 0


@pytest.mark.parametrize("size, merged", [(1200, True), (8000, False)], ids=["merged", "jumbo and lost"])
def test_udp_that_offload_merged_is_not_loss_but_lost_jumbo_frames_are(size, merged, one_in, tmp_path):
    world = World(TWO_TAPS, one_in)
    for turn in range(SECONDS * 50):
        time = T0 + turn * 20 * MS
        payloads = [struct.pack("!II", turn, number).ljust(size) for number in range(8)]
        packets = [Packet("10.1.0.1", "10.2.0.1", src_port=5000, dst_port=6000, payload=data) for data in payloads]
        world.taps["a-h1"].hear(time, [plain(packet)[0] for packet in packets])
        if turn % 4 == 0:
            packets = [replace(packets[0], payload=b"".join(payloads))] if merged else []
        world.taps["b-h1"].hear(time + 20 * MS, [plain(packet)[0] for packet in packets])
    world.chatter(T0 - S, T0 + (SECONDS + 4) * S)
    rows = [row for row in analyze(world, tmp_path) if not row["flow"]]
    causes = [why for row in rows for why in row["unknown_because"]]
    assert {"reason": "offload", "probe": "b-h1"} in causes if merged else causes == []
    assert (sum(row["lost"] for row in rows) == 0) == merged


def test_a_last_tap_that_is_blind_too_briefly_to_notice_is_not_loss(tmp_path):
    world = World(TWO_TAPS)
    world.taps["b-h1"].blind = lambda time: T0 + 2300 * MS < time < T0 + 2500 * MS
    add_traffic(world, loss=0)
    verdict = judge(world, analyze(world, tmp_path))
    assert verdict.totals["lost"] == 0 and verdict.reasons["tap_missed_packets b-h1"] > 0


@pytest.mark.parametrize("both_ways", [True, False])
@pytest.mark.parametrize("offset", [3 * S, -7200 * S])
def test_a_site_whose_clocks_are_far_off_and_drift(offset, both_ways, tmp_path):
    world = World(FOUR_STAGES)
    for name, skew in (("b-h1", offset), ("b-e1", -offset)):
        world.taps[name].clock = ""
        world.taps[name].stamp = lambda time, skew=skew: time + skew + (time - T0) // 10_000
    add_traffic(world, both_ways=both_ways)
    assert_exact(world, tmp_path, degraded=True)


def test_declared_errors_that_sum_to_180_us_are_not_degraded(tmp_path):
    world = World(TWO_TAPS)
    for tap, error_us in zip(world.taps.values(), (-179, 1)):
        tap.clock = f'{{ source = "declared", max_error_us = {abs(error_us)} }}'
        tap.stamp = lambda time, error_us=error_us: time + error_us * US
    add_traffic(world)
    assert_exact(world, tmp_path)


def test_a_watch_keeps_every_packet_of_its_flow(tmp_path):
    world = World(TWO_TAPS, one_in=16)
    world.extra_settings = '[[watch]]\nname = "telecommand"\ndst_port = 7001\none_in = 1\n'
    add_traffic(world)
    for second in range(SECONDS):
        packet = world.packet("a", "b", src_port=5, dst_port=7001)
        world.send(T0 + second * S + 77 * MS, "a", "b", packet, reach=1 if second == 2 else 2)
    rows = analyze(world, tmp_path)
    assert judge(world, rows).wrong == []
    watched = [row for row in rows if row["segment"] == "wan" and row["flow"] and row["flow"]["dst_port"] == 7001]
    assert [(row["one_in"], row["sent"], row["lost"]) for row in watched] == [
        (1, 1, 0),
        (1, 1, 0),
        (1, 1, 1),
        (1, 1, 0),
    ]


@pytest.mark.parametrize("streamed", [False, True])
def test_captures_replayed_one_after_another_give_the_rows_of_analyze(streamed, start_cluster, tmp_path):
    world = World(FOUR_STAGES)
    add_traffic(world)
    world.write(tmp_path)
    cluster = start_cluster((tmp_path / "network.toml").read_text())
    expected = {key_of(row): row for row in analyze(world, tmp_path, "--secrets", cluster.dir / "secrets")}
    for name, tap in reversed(world.taps.items()):
        probe = cluster.run(name, "--read", "-" if streamed else tmp_path / f"{name}.pcap", stdin=subprocess.PIPE)
        probe.communicate(tap.pcap() if streamed else b"", timeout=60)
        assert probe.returncode == 0

    paths = [row for row in expected.values() if row["flow"] is None]
    wait_for(lambda: len(cluster.rows(state="final")) == len(paths))
    for collector in range(3):
        served = cluster.rows("paths", collector) + cluster.rows("flows", collector, limit=1000)
        assert len(served) == len(expected) and {key_of(row): row for row in served} == expected

    wait_for(lambda: not cluster.rows(step=60, state="provisional"))
    assert lost_by_segment(cluster.rows(step=60)) == lost_by_segment(paths)


def lost_by_segment(rows):
    return sum((Counter({(row["src_site"], row["segment"]): row["lost"]}) for row in rows), Counter())
