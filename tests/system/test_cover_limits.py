"""Tunnels and routers that leave nothing to pair: what is told from loss, and the pairs of truths that cannot be."""

from dataclasses import replace

import pytest
from frames import Packet, plain
from players import analyze
from taps import MS, S, T0, World
from test_odd_captures import totals
from test_two_truths import by_a_relay, result_of_both, truly_lost

OUTSIDE = ("198.51.100.1", "203.0.113.9")


def encrypted(number, ends=OUTSIDE):
    return Packet(*ends, 50, payload=number.to_bytes(8, "big") + bytes(40))


def answer_to(packet, **fields):
    ends = {"src": packet.dst, "dst": packet.src, "src_port": packet.dst_port, "dst_port": packet.src_port}
    return replace(packet, payload=b"re" + packet.payload, **ends | fields)


def tunnelled_or_lost(packet_of, is_taken, answers=False, background=0, ends=OUTSIDE):
    """Of 100 packets a second, some take a public tunnel. Or they are lost, and its frames are a VPN user's."""
    worlds = [World({"a": "h1", "b": "h1"}) for _ in range(2)]
    for world, is_lossy in zip(worlds, (False, True)):
        far = world.taps["b-h1"]
        for n in range(2000):
            time, packet, taken = T0 + n * 10 * MS, packet_of(world, n), is_taken(n)
            far.rewrite = (lambda _: encrypted(n, ends)) if taken else (lambda one: one)
            world.send(time, "a", "b", packet, reach=2 - (taken and is_lossy))
            far.hear(time + 20 * MS, plain(encrypted(n, ends)) * (taken and is_lossy))
            far.hear(time + 25 * MS, plain(encrypted(10_000 + n, ends)) * background)
            far.rewrite = lambda one: one
            if answers:
                world.send(time + 22 * MS, "b", "a", answer_to(packet))
        world.chatter(T0, T0 + 24 * S)
    return worlds


def declared(world):
    """Its network file now says that outside tunnels carry none of the sites' traffic."""
    world.tunnels_are_unrelated = True
    return world


def of_four_flows(world, n):
    return world.packet("a", "b", src_port=7000 + n % 4)


def test_a_few_packets_in_a_busy_tunnel_and_their_loss_give_the_same_captures(tmp_path):
    worlds = tunnelled_or_lost(lambda world, n: world.packet("a", "b"), lambda n: n % 200 == 100, background=1)
    assert result_of_both(*worlds, tmp_path) == {"sent": 2000, "lost": 0, "unknown": 10}
    assert totals(analyze(declared(worlds[1]), tmp_path)) == {"sent": 2000, "lost": 10, "unknown": 0}


def test_a_flow_that_dips_into_the_lanes_busy_tunnel_and_its_loss_give_the_same_captures(tmp_path):
    worlds = tunnelled_or_lost(of_four_flows, lambda n: n in (1000, 1004), background=1, ends=("10.1.0.1", "10.2.0.1"))
    assert result_of_both(*worlds, tmp_path) == {"sent": 2000, "lost": 0, "unknown": 2}


def test_a_few_packets_in_a_tunnel_that_is_otherwise_idle_are_not_loss(tmp_path):
    """Each is a flow of its own, so only the times of the tunnel's frames speak for them."""
    worlds = tunnelled_or_lost(lambda world, n: world.packet("a", "b", src_port=7000 + n), lambda n: n % 150 > 146)
    assert result_of_both(*worlds, tmp_path) == {"sent": 2000, "lost": 0, "unknown": 39}


def test_a_few_short_flows_in_a_busy_tunnel_and_their_loss_give_the_same_captures(tmp_path):
    def of_its_own_flow(world, n):
        return world.packet("a", "b", src_port=7000 + n)

    worlds = tunnelled_or_lost(of_its_own_flow, lambda n: n % 20 == 10, background=1)
    assert result_of_both(*worlds, tmp_path) == {"sent": 2000, "lost": 0, "unknown": 100}
    assert totals(analyze(declared(worlds[1]), tmp_path)) == {"sent": 2000, "lost": 100, "unknown": 0}


def test_a_flow_that_is_always_in_a_tunnel_and_one_that_is_cut_off_give_the_same_captures(tmp_path):
    worlds = tunnelled_or_lost(of_four_flows, lambda n: n % 4 == 0)
    assert result_of_both(*worlds, tmp_path) == {"sent": 2000, "lost": 0, "unknown": 500}


def test_a_tunnel_for_one_direction_of_one_flow_is_not_loss(tmp_path):
    worlds = tunnelled_or_lost(of_four_flows, lambda n: n % 4 == 0, answers=True)
    assert result_of_both(*worlds, tmp_path) == {"sent": 2000, "lost": 0, "unknown": 500}


def test_a_busy_tunnel_for_one_direction_and_a_one_way_cut_give_the_same_captures(tmp_path):
    worlds = tunnelled_or_lost(of_four_flows, lambda n: n % 4 == 0, answers=True, background=1)
    assert result_of_both(*worlds, tmp_path) == {"sent": 2000, "lost": 0, "unknown": 500}
    # In a capture's first 2 s, the tunnel may be new.
    assert totals(analyze(declared(worlds[1]), tmp_path)) == {"sent": 2000, "lost": 450, "unknown": 50}


@pytest.mark.parametrize("length", [10, 500], ids=["whole", "at-first"])
def test_a_flow_that_is_lost_beside_a_steady_vpn_and_one_that_takes_it_give_the_same_captures(tmp_path, length):
    """Ten packets are more than chance takes from one flow, on a lane that loses no others."""

    def packet_of(world, n):
        is_its_own = n in range(1000, 1000 + 2 * length, 2)
        return world.packet("a", "b", src_port=6000) if is_its_own else of_four_flows(world, n)

    worlds = tunnelled_or_lost(packet_of, lambda n: n in range(1000, 1020, 2), background=1)
    assert result_of_both(*worlds, tmp_path) == {"sent": 2000, "lost": 0, "unknown": 10}


def test_a_rare_edit_and_a_loss_beside_an_unsampled_stray_give_the_same_captures(tmp_path):
    worlds = [World({"a": "h1", "b": "h1"}, one_in=16) for _ in range(2)]
    for world, is_lossy in zip(worlds, (False, True)):
        far = world.taps["b-h1"]
        for n in range(30_000):
            time, packet, is_taken = T0 + n * MS // 5, of_four_flows(world, n), n % 400 == 0
            edited = replace(packet, payload=b"censored", ttl=packet.ttl - 2)
            far.rewrite = (lambda _: edited) if is_taken else (lambda one: one)
            world.send(time, "a", "b", packet, reach=2 - (is_taken and is_lossy))
            far.hear(time + 20 * MS, plain(edited) * (is_taken and is_lossy))
        world.chatter(T0 - S, T0 + 10 * S)
    found = result_of_both(*worlds, tmp_path)
    assert found["lost"] == 0 < found["unknown"]


def test_cleared_ids_in_a_quiet_flow_and_its_loss_beside_unsampled_strays_give_the_same_captures(tmp_path):
    """The lane is too busy for witnesses, and sampling passes over what arrives. Only traces show it."""
    worlds = [World({"a": "h1", "b": "h1"}, one_in=16) for _ in range(2)]
    for world, is_lossy in zip(worlds, (False, True)):
        far = world.taps["b-h1"]
        for n in range(20_000):
            time, is_taken = T0 + n * MS // 5, n % 200 == 0
            packet = world.packet("a", "b", src_port=6000, payload=b"alive", ip_id=n + 1)
            packet = packet if is_taken else of_four_flows(world, n)
            renumbered = replace(packet, ip_id=0, ttl=packet.ttl - 2)
            far.rewrite = (lambda _: renumbered) if is_taken else (lambda one: one)
            world.send(time, "a", "b", packet, reach=2 - (is_taken and is_lossy))
            far.hear(time + 20 * MS, plain(renumbered) * (is_taken and is_lossy))
        world.chatter(T0 - S, T0 + 8 * S)
    result = result_of_both(*worlds, tmp_path)
    assert result["unknown"] > 0 == result["lost"]


@pytest.mark.parametrize("far", ["e1 h1", "e1"])
@pytest.mark.parametrize("is_answered", [True, False])
def test_polls_of_a_router_before_the_last_tap_are_lost_only_if_it_does_not_answer(tmp_path, far, is_answered):
    """The lane is too busy for witnesses, and sampling passes over most answers."""
    world, stages = World({"a": "h1", "b": far}, one_in=16), len(far.split())
    for n in range(50_000):
        packet = of_four_flows(world, n)
        world.send(T0 + n * MS // 12, "a", "b", packet)
        world.send(T0 + n * MS // 12, "b", "a", answer_to(packet))
    for n in range(160):
        time, poll = T0 + S + n * 15 * MS, replace(world.packet("a", "b", dst_port=161), dst=f"10.2.0.{20 + n}")
        world.send(time, "a", "b", poll, reach=stages)
        for tap, later in [("a-h1", 42 * MS), ("b-h1", 22 * MS)][: stages * is_answered]:
            world.taps[tap].hear(time + later, plain(answer_to(poll)))
    world.chatter(T0 - S, T0 + 8 * S)
    found = totals(analyze(world, tmp_path), "end_to_end")
    assert found["lost" if is_answered else "unknown"] == 0 < found["lost"] + found["unknown"]


@pytest.mark.parametrize("flows", [40, 400])
def test_data_that_is_masked_before_the_far_tap_is_not_loss_though_bare_acknowledgements_match(tmp_path, flows):
    world = World({"a": "e1", "b": "e1"}, one_in=16)
    world.taps["b-e1"].rewrite = lambda packet: replace(packet, payload=bytes(len(packet.payload)))
    for n in range(24_000):
        packet = world.packet("a", "b", proto=6, src_port=7000 + world.random.randrange(flows), seq=n)
        world.send(T0 + n * 700_000, "a", "b", packet if n % 3 else replace(packet, payload=b""))
    world.chatter(T0 - S, T0 + 21 * S)
    found = totals(analyze(world, tmp_path))
    assert found["lost"] == 0 < found["unknown"]


def test_a_relay_of_all_that_a_lane_carries_and_an_outage_beside_local_logging_give_the_same_captures(tmp_path):
    relayed, outage = worlds = [World({"a": "e1", "b": "e1"}) for _ in range(2)]
    relayed.taps["b-e1"].rewrite = by_a_relay
    for world in worlds:
        for n in range(200):
            time, packet = T0 + n * 100 * MS, world.packet("a", "b", src_port=40_000, dst_port=514)
            world.send(time, "a", "b", packet, reach=2 - (world is outage))
            local = by_a_relay(replace(packet, ttl=packet.ttl - 2))
            world.taps["b-e1"].hear(time + 20 * MS, plain(local) * (world is outage))
        world.chatter(T0 - S, T0 + 24 * S)
    assert result_of_both(relayed, outage, tmp_path)["lost"] == 200


def test_a_steady_tunnel_with_under_a_quarter_of_what_is_missing_and_its_loss_give_the_same_captures(tmp_path):
    """A flow is cut off in both truths. Short flows beside it take the tunnel, or are lost too."""
    worlds = tunnelled_or_lost(lambda world, n: world.packet("a", "b"), lambda n: n % 20 == 0)
    for world in worlds:
        for n in range(2000):
            world.send(T0 + n * 10 * MS + MS, "a", "b", world.packet("a", "b", src_port=6000), reach=1)
    assert same_captures(*worlds)
    assert 1696 == totals(analyze(worlds[0], tmp_path))["lost"] < truly_lost(worlds[0]) == 2000
    assert totals(analyze(declared(worlds[1]), tmp_path))["lost"] > 2000


@pytest.mark.parametrize("taken", [37, 1000], ids=["as-the-capture-begins", "later"])
def test_one_packet_in_a_new_tunnel_and_a_loss_beside_a_keepalive_give_the_same_captures(tmp_path, taken):
    """The lane loses a tenth of its packets in both truths."""
    worlds = tunnelled_or_lost(lambda world, n: world.packet("a", "b"), lambda n: n == taken)
    for world in worlds:
        for n in range(200):
            world.send(T0 + n * 100 * MS + MS, "a", "b", reach=1)
    assert same_captures(*worlds)
    # It may be any packet's in whose wait it came.
    assert totals(analyze(worlds[0], tmp_path))["lost"] == (195 if taken == 37 else 177)
    got = totals(analyze(declared(worlds[1]), tmp_path))
    # Except in the first, the frame may be either of two seconds'.
    assert (got["lost"], got["unknown"]) == ((200, 1) if taken == 37 else (199, 2))


def test_one_packet_in_a_tunnel_at_each_hand_off_at_once_and_losses_beside_keepalives_give_the_same_captures(tmp_path):
    """The lane loses a tenth of its packets in both truths."""
    worlds = [World({"a": "h1", "b": "h1 h2"}) for _ in range(2)]
    for world, is_lossy in zip(worlds, (False, True)):
        for n in range(2000):
            time, far, taken = T0 + n * 10 * MS, world.taps[f"b-h{1 + n % 2}"], n in (1002, 1003)
            far.rewrite = (lambda _: encrypted(n)) if taken else (lambda one: one)
            world.send(time, "a", "b", reach=2 - (n % 10 == 0 or taken and is_lossy), via=n)
            far.hear(time + 20 * MS, plain(encrypted(n)) * (taken and is_lossy))
        world.chatter(T0, T0 + 24 * S)
    assert same_captures(*worlds)
    assert truly_lost(worlds[0]) == 200
    assert totals(analyze(worlds[0], tmp_path)) == {"sent": 2000, "lost": 176, "unknown": 26}
    assert totals(analyze(declared(worlds[1]), tmp_path)) == {"sent": 2000, "lost": 197, "unknown": 5}


def test_one_packet_in_a_new_tunnel_and_a_lone_loss_beside_two_keepalives_give_the_same_captures(tmp_path):
    """The lane loses nothing else. A second outside address sends one frame too, in both truths."""
    worlds = tunnelled_or_lost(lambda world, n: world.packet("a", "b", src_port=7000 + n), lambda n: n == 1037)
    for world in worlds:
        world.taps["b-h1"].hear(T0 + 10_900 * MS, plain(encrypted(0, ("198.51.100.2", OUTSIDE[1]))))
    assert result_of_both(*worlds, tmp_path) == {"sent": 2000, "lost": 0, "unknown": 1}


def test_short_flows_in_a_steady_tunnel_and_a_little_more_loss_beside_a_vpn_give_the_same_captures(tmp_path):
    """The tunnel carries nothing else, but the lane's long flows lose a fifth of their packets in both truths."""
    worlds = tunnelled_or_lost(lambda world, n: world.packet("a", "b", src_port=10_000 + n), lambda n: n % 20 == 0)
    for world in worlds:
        for n in range(2000):
            world.send(T0 + n * 10 * MS + MS, "a", "b", of_four_flows(world, n), reach=2 - (n % 5 == 0))
            if n % 10 == 0:
                world.send(T0 + n * 10 * MS + 2 * MS, "a", "b", world.packet("a", "b", src_port=20_000 + n), reach=1)
    assert same_captures(*worlds)
    assert totals(analyze(worlds[0], tmp_path))["lost"] == 0
    assert (
        truly_lost(worlds[1]) >= totals(analyze(declared(worlds[1]), tmp_path))["lost"] > truly_lost(worlds[0]) == 600
    )


def same_captures(one, other):
    return [tap.pcap() for tap in one.taps.values()] == [tap.pcap() for tap in other.taps.values()]


def test_either_of_two_sites_may_have_taken_a_tunnel_while_the_other_lost_as_much(tmp_path):
    worlds = {site: World({"a": "h1", "b": "h1", "c": "h1"}) for site in "ac"}
    for tunnelled, world in worlds.items():
        for n in range(1200):
            is_gone = 400 <= n < 800 and n % 4 == 0
            world.taps["b-h1"].rewrite = (lambda _: encrypted(n)) if is_gone else (lambda one: one)
            for site in "ac":
                world.send(T0 + n * 10 * MS, site, "b", reach=2 - (is_gone and site != tunnelled))
        world.chatter(T0, T0 + 16 * S)
    assert same_captures(*worlds.values())
    for site in "ac":
        (folder := tmp_path / site).mkdir()
        rows = [row for row in analyze(worlds[site], folder) if row["segment"] == "wan" and row["flow"] is None]
        found = [sum(row[count] for row in rows if row["src_site"] != site) for count in ("lost", "unknown")]
        assert found == [0, 100]


def test_either_of_two_lossy_sites_may_have_sent_a_few_short_flows_through_a_new_tunnel(tmp_path):
    """A tenth of each lane's packets go missing throughout. For a second, one lane's are in the tunnel."""
    worlds = {site: World({"a": "h1", "b": "h1", "c": "h1"}) for site in "ac"}
    for tunnelled, world in worlds.items():
        for n in range(1200):
            is_gone = n % 10 == 0
            world.taps["b-h1"].rewrite = (lambda _: encrypted(n)) if is_gone else (lambda one: one)
            for site in "ac":
                is_lost = is_gone and not (site == tunnelled and 600 <= n < 700)
                world.send(T0 + n * 10 * MS, site, "b", world.packet(site, "b", src_port=7000 + n), reach=2 - is_lost)
        world.chatter(T0, T0 + 16 * S)
    assert same_captures(*worlds.values())
    assert (truly_lost(worlds["a"]), truly_lost(worlds["c"])) == (110, 120)
    rows = [row for row in analyze(worlds["c"], tmp_path) if row["segment"] == "wan" and row["flow"] is None]
    for site in "ac":
        lost = {row["time"] - T0 // S: row["lost"] for row in rows if row["src_site"] == site}
        assert [lost[second] for second in (2, 6, 10)] == [10, 0, 10]
    causes = [row["unknown_because"] for row in rows if row["time"] == T0 // S + 6 and row["sent"]]
    assert causes == [[{"reason": "unlisted_tunnel", "probe": "b-h1"}]] * 2


def test_a_lone_tap_that_leaks_while_the_way_back_is_in_a_tunnel_and_loss_give_the_same_captures(tmp_path):
    """Or the frames that no packet accounts for are other traffic in that tunnel."""
    leaky, lossy = worlds = [World({"a": "e1", "b": "e1"}) for _ in range(2)]
    leaky.taps["b-e1"].blind = lambda time: (time - T0) % (70 * MS) in (MS, 23 * MS)
    for world in worlds:
        for n in range(800):
            time, is_gone = T0 + n * 10 * MS, n % 7 == 0 and world is lossy
            world.taps["a-e1"].rewrite = lambda one: one
            world.send(time + 3 * MS, "a", "b", of_four_flows(world, n), reach=2 - is_gone)
            answer = world.packet("b", "a")
            world.taps["a-e1"].rewrite = lambda _: encrypted(n)
            if is_gone:
                world.taps["a-e1"].hear(time + 21 * MS, plain(encrypted(n)))
            else:
                world.send(time + MS, "b", "a", answer)
        world.chatter(T0, T0 + 12 * S)
    assert result_of_both(leaky, lossy, tmp_path)["lost"] == truly_lost(lossy)


def test_a_hand_off_that_leaks_while_the_wan_is_down_and_loss_before_it_give_the_same_captures(tmp_path):
    leaky, lossy = worlds = [World({"a": "e1 h1", "b": "h1"}) for _ in range(2)]
    leaky.taps["a-h1"].blind = lambda time: T0 + 2 * S < time < T0 + 5 * S and (time - T0) // MS % 70 == 1
    for world in worlds:
        world.random.randrange = lambda low, high: low
        for n in range(800):
            reach = 3 if not 200 <= n < 500 else 2 - (n % 7 == 0 and world is lossy)
            world.send(T0 + n * 10 * MS + MS, "a", "b", of_four_flows(world, n), reach=reach)
        world.chatter(T0, T0 + 12 * S)
    assert same_captures(leaky, lossy)
    assert totals(analyze(leaky, tmp_path), "egress")["lost"] == 43
