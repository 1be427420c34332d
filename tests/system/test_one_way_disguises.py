"""Flows that nothing answers, behind a middlebox that leaves no stranger. And loss that only looks like that."""

import random
from dataclasses import replace

import pytest
from frames import Packet, plain
from players import analyze
from taps import MS, S, T0, World
from test_odd_captures import beside, into_sd_wan, steady, totals


def anothers(packet, **fields):
    """Like that packet, but with data of its own. With the same data it would be that packet, rewritten."""
    return replace(packet, payload=b"local" + packet.payload, **fields)


@pytest.fixture(params=[b"", b"relayed "], ids=["same data", "other data"])
def proxy(request):
    """What a proxy within site b makes of a packet."""
    return lambda packet: replace(packet, src="10.2.98.1", dst="10.2.97.1", payload=request.param + packet.payload)


def lost_by_port(rows, segment):
    lost = {}
    for row in rows:
        if row["flow"] and row["lost"] and row["segment"] == segment and row["time"] < T0 // S + 13:
            lost[row["flow"]["dst_port"]] = lost.get(row["flow"]["dst_port"], 0) + row["lost"]
    return lost


def test_a_tunnel_on_a_conferencing_port_is_not_loss(tmp_path):
    world = World({"a": "e1 h1", "b": "e1 h1"})
    beside(world, lambda tap, one: one if tap == "a-e1" else replace(into_sd_wan(tap, one), dst_port=3478), True)
    rows = analyze(world, tmp_path)
    assert lost_by_port(rows, "egress") == {} and lost_by_port(rows, "wan") == {9000: 24}
    # From edge to edge, the tunnel could have carried those too.
    assert lost_by_port(rows, "end_to_end") == {}


def beside_a_stream(world, answer):
    """A subnet gets none of its packets, while a stream from a conferencing port has `answer` every 5 s."""
    steady(world, 25)
    for n in range(2500):
        time, call = T0 + n * 10 * MS, Packet("198.51.100.1", "203.0.113.9", src_port=8801, dst_port=50_000)
        report = replace(call, src=call.dst, dst=call.src, src_port=50_000, dst_port=8801, payload=answer)
        heard = plain(replace(call, payload=b"%200d" % n)) + plain(report) * (n % 500 == 0)
        for tap in ("a-h1", "b-h1"):
            world.taps[tap].hear(time, heard)
        if n % 10 == 0:
            world.send(time + MS, "a", "b", replace(world.packet("a", "b"), dst="10.2.8.1"), reach=1)


RTCP_REPORT = bytes.fromhex("81c90007") + bytes(28)


def test_a_translated_stream_whose_listener_reports_is_not_loss(tmp_path):
    world = World({"a": "e1", "b": "h1"})
    steady(world, 25)
    for n in range(2500):
        time, own = T0 + n * 10 * MS + MS, world.packet("a", "b", src_port=50_000, dst_port=5004)
        own = replace(own, src="10.1.0.50", dst="10.2.0.50")
        public = replace(own, src="198.51.100.1", dst="203.0.113.9")
        world.taps["a-e1"].hear(time, plain(own))
        world.taps["b-h1"].hear(time + 20 * MS, plain(public))
        if n % 500 == 100:
            for tap, one, later in (("b-h1", public, 25 * MS), ("a-e1", own, 45 * MS)):
                report = Packet(one.dst, one.src, src_port=5004, dst_port=50_000, payload=RTCP_REPORT + b"%4d" % n)
                world.taps[tap].hear(time + later, plain(report))
    found = totals(analyze(world, tmp_path), "end_to_end")
    assert found["lost"] == 0 and found["unknown"] >= 2500, found


def test_a_tunnel_on_a_conferencing_port_is_no_call_for_its_keepalives(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    beside_a_stream(world, bytes.fromhex("04000000") + bytes(28))
    assert totals(analyze(world, tmp_path))["lost"] == 0


@pytest.mark.parametrize("is_proxied", [True, False])
def test_a_thin_flow_through_a_full_proxy_is_not_loss_but_one_that_is_dropped_is(tmp_path, proxy, is_proxied):
    """If it is dropped, a local client of the same port gets its answers."""
    world = World({"a": "h1", "b": "e1 h1"})
    steady(world, 20)
    for n in range(10):
        time, packet = T0 + n * 2 * S + MS, world.packet("a", "b", src_port=40_000, dst_port=514)
        world.send(time, "a", "b", packet, reach=2)
        local = proxy(packet) if is_proxied else anothers(packet, src="10.2.98.1", dst="10.2.97.1")
        answer = replace(local, src=local.dst, dst=local.src, src_port=514, dst_port=40_000)
        world.taps["b-e1"].hear(time + 21 * MS, plain(local) + ([] if is_proxied else plain(answer)))
    assert totals(analyze(world, tmp_path), "ingress")["lost"] == (0 if is_proxied else 10)


@pytest.mark.parametrize("is_blind", [False, True])
def test_a_third_sites_few_packets_hide_no_loss_before_a_timeout(tmp_path, is_blind):
    """Or the connection goes on, and the tap is blind for as long."""
    world, sent = World({"a": "h1", "b": "h1", "c": "h1"}), T0
    world.taps["b-h1"].blind = lambda time: is_blind and 3 * S < (time - T0) % (6 * S) < 3450 * MS
    for burst in range(200):
        times_out = burst % 60 == 20 and not is_blind
        for n in range(40):
            world.send(sent + n * 200_000, "a", "b", wan=50 * MS, reach=2 - (times_out and n >= 37))
            world.send(sent + n * 200_000 + 51 * MS, "b", "a", wan=50 * MS)
        if burst % 3 == 0:
            world.send(sent + 30 * MS, "c", "b")
        sent += (450 if times_out else 100) * MS
    assert totals(analyze(world, tmp_path))["lost"] == (0 if is_blind else 9)


@pytest.mark.parametrize("one_in", [1, 16])
def test_local_clients_of_its_servers_hide_no_outage_of_most_flows_in_both_directions(tmp_path, one_in):
    world = World({"a": "e1", "b": "e1"}, one_in)
    for n in range(5000):
        time, port, client = T0 + n * 5 * MS, 500 + n % 8, 40_000 + n // 200
        packet, reach = world.packet("a", "b", src_port=client, dst_port=port), 2 - (600 <= n < 4400 and n % 8 < 6)
        world.send(time, "a", "b", packet, reach=reach)
        world.send(time + MS, "b", "a", world.packet("b", "a", src_port=port, dst_port=client), reach=reach)
        visit = anothers(packet, src=world.host("b", number=77), src_port=50_000)
        answer = replace(visit, src=visit.dst, dst=visit.src, src_port=port, dst_port=visit.src_port)
        world.taps["b-e1"].hear(time, plain(visit) + plain(answer))
    found = totals(analyze(world, tmp_path))
    assert found["lost"] > 2000 / one_in and found["unknown"] == 0


@pytest.mark.parametrize("one_in, proto", [(1, 6), (16, 6), (1, 17)])
def test_a_local_upload_with_few_acknowledgements_hides_no_blocked_port(tmp_path, one_in, proto):
    world = World({"a": "e1", "b": "e1"}, one_in)
    steady(world, 25)
    for n in range(2500):
        packet = world.packet("a", "b", proto=proto, src_port=40_000 + n // 100, dst_port=445)
        world.send(T0 + n * 10 * MS + MS, "a", "b", packet, reach=2 - (300 <= n < 2200))
        data = anothers(packet, proto=6, src="10.2.0.77", dst="10.2.7.7", src_port=50_000)
        answer = replace(data, src=data.dst, dst=data.src, src_port=445, dst_port=50_000)
        world.taps["b-e1"].hear(T0 + n * 10 * MS, plain(data) * 2 + plain(answer) * (n % 10 == 0))
    found = totals(analyze(world, tmp_path))
    assert found["lost"] > 1400 / one_in and found["unknown"] == 0


def test_local_logging_hides_only_the_losses_that_were_due_just_then(tmp_path):
    """Two of the logs come within half a second of a packet, as a relay's would."""
    world = World({"a": "h1", "b": "e1"})
    steady(world, 25)
    for n in range(10):
        packet = world.packet("a", "b", src_port=40_000, dst_port=514)
        world.send(T0 + n * 2 * S + MS, "a", "b", packet, reach=1)
        world.taps["b-e1"].hear(T0 + 700 * MS + n * 2900 * MS, plain(anothers(packet, src="10.2.0.77", dst="10.2.7.7")))
    found = totals(analyze(world, tmp_path))
    assert (found["lost"], found["unknown"]) == (8, 2)


def syslog(world, proxy, count, gap, is_proxied):
    """Datagrams that leave a, of which those that `is_proxied` picks reach b's edge as local ones."""
    steady(world, count * gap // S + 5)
    for n in range(count):
        time, packet = T0 + n * gap + MS, world.packet("a", "b", src_port=40_000, dst_port=514)
        world.send(time, "a", "b", packet, reach=1)
        if is_proxied(n):
            world.taps["b-e1"].hear(time + 21 * MS, plain(proxy(packet)))


@pytest.mark.parametrize("period, lost", [(10, 2), (2, 10)])
def test_real_loss_makes_no_false_loss_of_a_thin_proxied_flow(tmp_path, proxy, period, lost):
    world = World({"a": "h1", "b": "e1"})
    syslog(world, proxy, 20, 1250 * MS, lambda n: n % period != period // 2)
    assert totals(analyze(world, tmp_path))["lost"] == lost


@pytest.mark.parametrize("is_proxied", [True, False])
def test_a_proxied_flow_with_many_witnesses_and_few_samples_is_not_loss(tmp_path, proxy, is_proxied):
    """If it is dropped, a local host logs to the same port now and then."""
    world = World({"a": "h1", "b": "e1"}, one_in=16)
    syslog(world, proxy, 150, 200 * MS, lambda n: is_proxied or n % 20 == 0)
    found = totals(analyze(world, tmp_path))
    assert found["lost" if is_proxied else "unknown"] == 0 and found["lost"] + found["unknown"] > 0


def quiet_lane(world, seconds, others, logs, local=0, proxy=None, is_cut=lambda time: False):
    """So many packets a second, at random: `others` that are answered, `logs` from 20 ports, and b's `local` logs."""
    chance = random.Random(1)

    def times(rate, first, last):
        return [T0 + chance.randrange(first * S, last * S) for _ in range(rate * (last - first))]

    for time in times(others, -8, seconds + 3):
        world.send(time, "a", "b", world.packet("a", "b", src_port=7000), reach=2 - is_cut(time))
        world.send(time + 30 * MS, "b", "a", world.packet("b", "a", src_port=9000, dst_port=7000))
    for time in times(logs, 0, seconds):
        packet = world.packet("a", "b", src_port=40_000 + chance.randrange(20), dst_port=514)
        world.send(time, "a", "b", packet, reach=2 - bool(proxy or is_cut(time)))
        if proxy:
            world.taps["b-e1"].hear(time + 21 * MS, plain(proxy(packet)))
    for time in times(local, -8, seconds + 3):
        world.taps["b-e1"].hear(time, plain(Packet("10.2.0.77", "10.2.7.7", src_port=41_000, dst_port=514)))
    world.chatter(T0 - 9 * S, T0 + (seconds + 4) * S)


@pytest.mark.parametrize(
    "one_in, others, logs, local", [(16, 20, 30, 0), (16, 2, 10, 0), (1, 2, 10, 0), (16, 400, 3, 20)]
)
def test_a_proxied_flow_on_a_quiet_lane_or_beside_local_logging_is_not_loss(
    tmp_path, proxy, one_in, others, logs, local
):
    world = World({"a": "h1", "b": "e1"}, one_in)
    quiet_lane(world, 60, others, logs, local, proxy)
    found = totals(analyze(world, tmp_path))
    assert found["lost"] == 0 < found["unknown"]


@pytest.mark.parametrize("one_in", [1, 16])
def test_local_logging_hides_no_outage_of_a_quiet_lane(tmp_path, one_in):
    world = World({"a": "h1", "b": "e1"}, one_in)
    quiet_lane(world, 60, 2, 10, local=20, is_cut=lambda time: (time - T0) // S % 12 >= 9)
    found = totals(analyze(world, tmp_path))
    assert found["lost"] > 0.9 * (found["lost"] + found["unknown"])


@pytest.mark.parametrize("proxy", [b""], indirect=True)
def test_heavy_loss_makes_no_false_loss_of_a_proxied_flow_beside_local_logging(tmp_path, proxy):
    world = World({"a": "h1", "b": "e1"})
    syslog(world, proxy, 20, 1250 * MS, lambda n: n % 2 == 0)
    for n in range(5):
        local = Packet("10.2.0.77", "10.2.7.7", src_port=40_000, dst_port=514)
        world.taps["b-e1"].hear(T0 + 800 * MS + n * 5 * S, plain(local))
    assert totals(analyze(world, tmp_path))["lost"] <= 10


@pytest.mark.parametrize("proxy", [b""], indirect=True)
def test_a_proxied_flow_that_is_all_that_a_lane_carries_is_not_loss(tmp_path, proxy):
    world = World({"a": "h1", "b": "e1"})
    quiet_lane(world, 20, others=0, logs=10, proxy=proxy)
    assert totals(analyze(world, tmp_path))["lost"] == 0


def test_tcp_through_a_proxy_is_not_loss_where_the_taps_see_one_direction(tmp_path, proxy):
    world = World({"a": "h1", "b": "e1"})
    for n in range(2000):
        time, packet = T0 + n * 10 * MS, world.packet("a", "b", src_port=40_000, dst_port=443, proto=6)
        world.send(time + MS, "a", "b")
        world.send(time, "a", "b", packet, reach=1)
        world.taps["b-e1"].hear(time + 21 * MS, plain(proxy(packet)))
    world.chatter(T0 - S, T0 + 24 * S)
    assert totals(analyze(world, tmp_path))["lost"] == 0


def test_a_local_stream_that_shares_some_of_a_flows_data_hides_none_of_its_loss(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    steady(world, 25)
    for n in range(2500):
        time, own = T0 + n * 10 * MS + MS, world.packet("a", "b", src_port=50_000, dst_port=5004)
        world.send(time, "a", "b", own, reach=1 if n in range(350, 1200, 100) else 2)
        if n % 2 == 0:
            world.taps["b-h1"].hear(time + 25 * MS, plain(replace(own, src="10.2.98.1", dst="10.2.97.1")))
    assert lost_by_port(analyze(world, tmp_path), "wan").get(5004) == 9
