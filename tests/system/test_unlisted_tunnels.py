"""Loss beside a tunnel that the network file does not list: what it hides, what it cannot, and what settles it."""

import json
import time
from dataclasses import replace
from random import Random

import pytest
import test_ways as ways
from frames import Packet, carried, ethernet, ip, plain
from harness import sojourn, wait_for
from players import analyze, final_rows, replay, stream_all
from taps import MS, S, T0, World
from test_cover_limits import OUTSIDE, declared, encrypted
from test_odd_captures import totals

FOUND = {"sent": 2000, "lost": 40, "unknown": 0}
HIDDEN = {"sent": 2000, "lost": 0, "unknown": 40}


def lossy_beside(frame_of=encrypted, taps=("b-h1",), world=None, start=T0, seconds=20):
    """The lane loses 2% of 100 packets a second at its first hand-off, while `taps` see 20 frames a second."""
    world = world or World({"a": "h1", "b": "h1"})
    for n in range(100 * seconds):
        world.send(
            start + n * 10 * MS, "a", "b", world.packet("a", "b", src_port=7000 + n % 7), reach=2 - (n % 50 == 9)
        )
    for n, when in enumerate(range(start - 3 * S, start + (seconds + 4) * S, 50 * MS)):
        for tap in taps:
            world.taps[tap].hear(when, plain(frame_of(n)))
    world.chatter(start - 3 * S, start + (seconds + 4) * S)
    return world


def reasons_in(rows):
    return {(cause["reason"], cause["probe"]) for row in rows if row["unknown"] for cause in row["unknown_because"]}


def on_circuits(world, **circuits):
    for name, circuit in circuits.items():
        world.taps[name.replace("_", "-")].clock += f'\ncircuit = "{circuit}"'
    return world


def warnings_of(world, folder, *more):
    return sojourn("analyze", *world.write(folder), *more).stderr


def test_scattered_loss_is_unknown_until_the_tunnel_is_declared(tmp_path):
    world = lossy_beside()
    rows = analyze(world, tmp_path)
    assert totals(rows) == HIDDEN and reasons_in(rows) == {("unlisted_tunnel", "b-h1")}
    assert totals(analyze(declared(world), tmp_path)) == FOUND


@pytest.mark.parametrize("site, expected", [("b", FOUND), ("a", HIDDEN)])
def test_it_is_the_word_of_the_site_where_the_frames_arrive_that_counts(tmp_path, site, expected):
    world = lossy_beside()
    text = world.network().replace(f'name = "{site}"\n', f'name = "{site}"\noutside_tunnels = "unrelated"\n')
    world.network = lambda: text
    assert totals(analyze(world, tmp_path)) == expected


def test_analyze_names_the_addresses_and_the_line_to_add(tmp_path):
    world = lossy_beside()
    text = warnings_of(world, tmp_path)
    assert text.count("warning") == 1 and " and ".join(OUTSIDE) in text
    assert 'add outside_tunnels = "unrelated" to the [[site]] "b"' in text
    assert warnings_of(declared(world), tmp_path) == ""


@pytest.mark.parametrize("has_a_file", [True, False], ids=["network-file", "two-captures"])
def test_analyze_takes_the_declaration_as_an_option(tmp_path, has_a_file):
    arguments = lossy_beside().write(tmp_path)
    if not has_a_file:
        arguments = [tmp_path / "a-h1.pcap", tmp_path / "b-h1.pcap", "--clock-error-us", 25]
    for more, expected in (([], HIDDEN), (["--outside-tunnels", "unrelated"], FOUND)):
        done = sojourn("analyze", *arguments, "--format", "jsonl", *more)
        assert totals([json.loads(line) for line in done.stdout.splitlines()]) == expected
        assert ("or give --outside-tunnels unrelated" in done.stderr) == (not more)


@pytest.mark.parametrize("is_answered", [True, False])
def test_a_stream_on_a_conferencing_port_is_named_only_if_it_is_no_call(tmp_path, is_answered):
    def frame_of(n):
        ends, ports = (OUTSIDE[::-1], (3478, 40_000)) if is_answered and n % 2 else (OUTSIDE, (40_000, 3478))
        return Packet(*ends, 17, *ports, bytes(100), ip_id=n)

    world = lossy_beside(frame_of)
    assert (" and ".join(OUTSIDE) in warnings_of(world, tmp_path)) != is_answered
    assert totals(analyze(world, tmp_path)) == (FOUND if is_answered else HIDDEN)


def test_the_status_names_them_too(start_cluster):
    world = lossy_beside(start=time.time_ns() + 8 * S, seconds=8)
    cluster = start_cluster(world.network(), 1)
    stream_all(cluster, world)

    def warnings():
        return {probe["name"]: probe["warnings"] for probe in cluster.get("status")["probes"] if probe.get("warnings")}

    wait_for(warnings, 30)
    ((probe, (text,)),) = warnings().items()
    assert probe == "b-h1" and " and ".join(OUTSIDE) in text and 'outside_tunnels = "unrelated"' in text


def test_a_packet_that_left_by_a_two_ended_circuit_is_in_no_tunnel(tmp_path):
    assert totals(analyze(on_circuits(lossy_beside(), a_h1="red", b_h1="red"), tmp_path)) == FOUND


def test_one_that_left_by_a_circuit_with_three_ends_may_be(tmp_path):
    world = lossy_beside(world=World({"a": "h1", "b": "h1", "c": "h1"}))
    assert totals(analyze(on_circuits(world, a_h1="red", b_h1="red", c_h1="red"), tmp_path)) == HIDDEN


def test_a_tunnel_on_another_circuit_holds_none_of_its_packets(tmp_path):
    world = lossy_beside(taps=["b-h2"], world=World({"a": "h1 h2", "b": "h1 h2", "c": "h1 h2"}))
    for site in "abc":
        on_circuits(world, **{f"{site}_h1": "red", f"{site}_h2": "blue"})
    assert totals(analyze(world, tmp_path)) == FOUND


def test_nor_does_one_that_left_by_the_hand_offs_beside_them(tmp_path):
    assert totals(analyze(lossy_beside(taps=["a-h1", "b-h1"]), tmp_path)) == FOUND


def test_nor_one_that_only_leaves_the_far_site(tmp_path):
    assert totals(analyze(lossy_beside(lambda n: encrypted(n, ("10.2.0.7", OUTSIDE[1]))), tmp_path)) == FOUND


@pytest.mark.parametrize(
    "port, size, expected",
    [(4500, 1, FOUND), (51820, 32, FOUND), (51820, 64, HIDDEN)],
    ids=["a-keepalive-of-ipsec", "a-keepalive-of-wireguard", "its-least-packet"],
)
def test_a_frame_that_is_too_short_for_a_packet_holds_none(tmp_path, port, size, expected):
    world = lossy_beside(lambda n: Packet(OUTSIDE[0], "10.2.0.7", 17, port, port, bytes(size), ip_id=n))
    assert totals(analyze(world, tmp_path)) == expected


@pytest.mark.parametrize("per_second", [40, 400])
@pytest.mark.parametrize("has_short_flows", [False, True], ids=["long-flows", "short-flows"])
def test_an_outage_beside_a_steady_user_is_an_incident(start_cluster, per_second, has_short_flows):
    world = World({"a": "h1", "b": "h1"})
    for n in range(6000):
        packet = world.packet("a", "b", src_port=7000 + (n if has_short_flows else n % 20))
        world.send(T0 + n * 5 * MS, "a", "b", packet, reach=2 - (4000 <= n < 5000))
    for n, when in enumerate(range(T0, T0 + 34 * S, S // per_second)):
        world.taps["b-h1"].hear(when, plain(encrypted(n)))
    world.chatter(T0 - S, T0 + 34 * S)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    assert totals(final_rows(cluster, T0, T0 + 30 * S))["lost"] >= 970
    found = cluster.get("incidents", start=T0 // S, end=T0 // S + 30)["incidents"]
    assert [(one["kind"], one["start"] - T0 // S, one["end"] - T0 // S) for one in found] == [("outage", 20, 25)]


def test_a_lane_that_takes_the_place_of_as_many_frames_in_a_tunnel_is_not_lost():
    graph, cipher = ways.graph_of("a-red b-red"), Random(1)
    graph.chatter(T0 + 32 * S, T0 + 60 * S)
    for tick in range(5200):
        now, second = T0 + tick * 10 * MS, tick / 100
        packet = graph.packet("a", "b", src_port=20000 + tick % 20)
        for tap, delay_ms in list({"a-red": 0, "b-red": 10}.items())[: 2 if second < 15 else 1]:
            graph.taps[tap].hear(now + delay_ms * MS, graph.taps[tap].wire(packet))
        if 10 < second < 18 or second > 33 or (second > 10 and tick % 20 == 0):
            frame = ethernet(carried(ways.ENDS["outside"], 50, b"\0\0\x10\0" + cipher.randbytes(200)))
            graph.taps["b-red"].hear(now + 30 * MS, [frame])
    assert ways.counts([row for row in graph.analyze()[0] if row["time"] > T0 // S + 33], "lost") == {}


@pytest.mark.parametrize("inner", ["tenants", "encrypted"])
def test_a_tunnel_whose_destination_changes_on_the_way_is_named_and_measured_once_listed(tmp_path, inner):
    """As with SRv6's compressed segments, its destination is first a router of the carrier's."""
    world, data = World({"a": "h1", "b": "h1"}), Random(1)
    for n in range(600):
        world.send(T0 + n * 10 * MS, "a", "b")
        body = ip(Packet("192.168.0.1", "192.168.0.2", 17, 5000, 5000, data.randbytes(80)))
        outer = Packet("fd00:1::1", "fd00:99:2::", 4 if inner == "tenants" else 50, payload=body)
        world.taps["a-h1"].hear(T0 + n * 10 * MS + MS, plain(outer))
        world.taps["b-h1"].hear(T0 + n * 10 * MS + 21 * MS, plain(replace(outer, dst="fd00:2::")) * (n % 20 != 9))
    world.chatter(T0 - S, T0 + 10 * S)
    assert "fd00:1::1 and fd00:99:2::; it is in no row" in warnings_of(world, tmp_path)
    listed = world.network().replace('"fd00:2::/32"', '"fd00:2::/32", "fd00:99:2::/48"')
    world.network = lambda: listed
    assert totals(analyze(world, tmp_path)) == {"sent": 1200, "lost": 30, "unknown": 0}
