"""A hub's balancer or NAT moves flows to another lane. Those are not lost, but what the hub drops is."""

from dataclasses import replace

import pytest
from players import analyze
from taps import MS, S, T0
from translated import Translated, fates

SITES = {"a": "h1", "b": "h1", "c": "e1 h1 h2", "d": "h1"}
TAILS = {"b": ["c-h2", "b-h1"], "c": ["c-e1"], "d": ["c-h2", "d-h1"]}


def through_hub_c(one_in=1, seconds=8, per_second=100, **keys):
    """Site a sends to each other site, and that traffic arrives."""
    world = Translated(one_in, SITES, {site: 'via = ["c"]' for site in "abd"} | keys)
    for n in range(seconds * per_second):
        for site, tail in TAILS.items():
            packet = world.packet("a", site, src_port=6000)
            world.carry(T0 + n * S // per_second, *[(tap, packet) for tap in ["a-h1", "c-h1", *tail]])
    world.chatter(T0 - S, T0 + (seconds + 4) * S)
    return world


def balance(world, service, servers, flows=12, packets=1600):
    """One-way flows for an address of site `service` go to each of the `servers` in turn."""
    for n in range(packets):
        asked = world.packet("a", service, src_port=20000 + n % flows, dst_port=514, ip_id=n + 1)
        site = servers[n % flows % len(servers)]
        given = replace(asked, dst=world.host(site, number=77))
        world.carry(T0 + n * 8 * S // packets, ("a-h1", asked), ("c-h1", asked), *[(tap, given) for tap in TAILS[site]])


@pytest.mark.parametrize("one_in, flows", [(1, 12), (1, 1600), (4, 12), ("auto", 12)])
@pytest.mark.parametrize("service", "bc")
def test_one_way_flows_that_a_balancer_sends_to_another_site_are_not_lost(tmp_path, service, one_in, flows):
    world = through_hub_c(one_in)
    balance(world, service, "bd", flows)
    rows = analyze(world, tmp_path)
    assert fates(rows, "end_to_end", ("a", service), dst_port=514)["unknown"] > 100
    assert not any(row["lost"] for row in rows)


@pytest.mark.parametrize("one_in, servers", [(1, "bc"), (4, "bc"), ("auto", "bc"), (1, "c")])
def test_flows_that_a_balancer_gives_to_a_server_at_the_hub_are_not_lost(tmp_path, one_in, servers):
    world = through_hub_c(one_in)
    balance(world, "b", servers)
    rows = analyze(world, tmp_path)
    assert fates(rows, dst_port=514)["unknown"] > 100 and not any(row["lost"] for row in rows)


@pytest.mark.parametrize("service", "bc")
def test_a_path_whose_every_flow_a_balancer_sends_elsewhere_is_not_lost(tmp_path, service):
    world = through_hub_c(per_second=0)
    balance(world, service, "d")
    rows = analyze(world, tmp_path)
    assert fates(rows, "end_to_end", ("a", service))["unknown"] == 1600 and not any(row["lost"] for row in rows)


@pytest.mark.parametrize("taps_passed", [1, 2, 3])
def test_a_path_whose_only_flow_is_dead_is_lost_though_a_busy_hub_sheds_its_traces(tmp_path, taps_passed):
    world = through_hub_c("auto", per_second=0, c="link_mbps = 50")
    for n in range(20_000):
        world.carry(T0 + n * S // 2500, *zip(TAILS["d"], [world.packet("c", "d", src_port=30000)] * 2))
    for n in range(400):
        packet = world.packet("a", "b", src_port=20000, dst_port=514)
        world.carry(T0 + n * 20 * MS, *[(tap, packet) for tap in ["a-h1", "c-h1", "c-h2"][:taps_passed]])
    assert fates(analyze(world, tmp_path)) == {"lost": 400}


def dead_beside_a_later_copy(world):
    """The hub drops a flow whose sender gives the hub the same bytes 0.3 s later."""
    for n in range(400):
        packet = world.packet("a", "b", v6=True, src_port=20000, dst_port=514)
        for delay, one in (0, packet), (300, replace(packet, dst=world.host("c", v6=True))):
            world.carry(T0 + (20 * n + delay) * MS, ("a-h1", one), ("c-h1", one))
    return world


def test_a_paths_only_flow_is_lost_though_its_sender_gives_the_hub_the_same_bytes_later(tmp_path):
    world = dead_beside_a_later_copy(through_hub_c(per_second=0))
    assert fates(analyze(world, tmp_path)) == {"lost": 400}


@pytest.mark.parametrize("has_a_like", [False, True], ids=["alone", "beside the same bytes for another site"])
@pytest.mark.parametrize("taps_passed", [1, 2, 3])
def test_a_dead_flow_through_a_hub_is_lost(tmp_path, taps_passed, has_a_like):
    world = through_hub_c()
    for n in range(400):
        packet = world.packet("a", "b", src_port=20000, dst_port=514)
        world.carry(T0 + n * 20 * MS, *[(tap, packet) for tap in ["a-h1", "c-h1", "c-h2"][:taps_passed]])
        like = replace(packet, dst=world.host("d"))
        world.carry(T0 + n * 20 * MS, *[(tap, like) for tap in ["a-h1", "c-h1", *TAILS["d"]] * has_a_like])
    assert fates(analyze(world, tmp_path), dst_port=514) == {"lost": 400}


def test_a_quiet_flow_is_not_lost_though_the_hubs_nat_gives_it_the_name_of_a_far_busier_sender(tmp_path):
    world = through_hub_c("auto", b='via = ["c"]\nlink_mbps = 50', c="link_mbps = 50")
    for n in range(48_000):
        busy = replace(world.packet("c", "b", src_port=30000, dst_port=514), src="198.51.3.1")
        world.carry(T0 + n * S // 6000, ("c-h2", busy), ("b-h1", busy))
    for n in range(16):
        packet = world.packet("a", "b", src_port=20000, dst_port=514, ip_id=n + 1)
        public = replace(packet, src="198.51.3.1")
        world.carry(T0 + n * S // 2, ("a-h1", packet), ("c-h1", packet), ("c-h2", public), ("b-h1", public))
    rows = analyze(world, tmp_path)
    assert fates(rows, dst_port=514)["unknown"] == 16 and not any(row["lost"] for row in rows)


@pytest.mark.parametrize("taps_passed", [1, 3])
def test_one_carriers_outage_is_loss_though_a_busy_hub_sheds_its_traces(tmp_path, taps_passed):
    sites = {"a": "h1 h2", "b": "h1 h2", "c": "h1 h2 h3 h4"}
    world = Translated("auto", sites, {"a": 'via = ["c"]', "c": "link_mbps = 100"})
    ways = ["a-h1", "c-h1", "c-h2", "b-h1"], ["a-h2", "c-h3", "c-h4", "b-h2"]
    for n in range(30_000):
        world.carry(T0 + n * S // 2500, *zip(ways[1][2:], [world.packet("c", "b", src_port=30000)] * 2))
    for n in range(600):
        for way, is_cut in zip(ways, (100 <= n < 500, False)):
            packet = world.packet("a", "b", src_port=20000 + ways.index(way), dst_port=500 + n % 20)
            world.carry(T0 + n * 20 * MS, *[(tap, packet) for tap in way[: taps_passed if is_cut else 4]])
    world.chatter(T0 - S, T0 + 16 * S)
    assert fates(analyze(world, tmp_path)) == {"delivered": 800, "lost": 400}


@pytest.mark.parametrize("one_in", [1, 4, "auto"])
@pytest.mark.parametrize("taps_passed", [1, 2])
def test_a_dead_flow_is_lost_though_its_sender_sends_the_same_bytes_to_the_hub(tmp_path, taps_passed, one_in):
    world = through_hub_c(one_in)
    for n in range(400):
        packet = world.packet("a", "b", v6=True, src_port=20000, dst_port=514)
        world.carry(T0 + n * 20 * MS, *[(tap, packet) for tap in ["a-h1", "c-h1"][:taps_passed]])
        like = replace(packet, dst=world.host("c", v6=True))
        world.carry(T0 + n * 20 * MS + MS, *[(tap, like) for tap in ["a-h1", "c-h1", "c-e1"]])
    assert set(fates(analyze(world, tmp_path), dst_port=514)) == {"lost"}


def test_a_path_is_not_lost_just_after_a_balancer_begins_to_send_its_every_flow_elsewhere(tmp_path):
    world = through_hub_c(per_second=0)
    for n in range(100):
        packet = world.packet("a", "b", src_port=20000, dst_port=514)
        world.carry(T0 - S + n * 10 * MS, *[(tap, packet) for tap in ["a-h1", "c-h1", *TAILS["b"]]])
    balance(world, "b", "d")
    assert fates(analyze(world, tmp_path))["lost"] == 0


def test_a_lone_datagram_that_a_balancer_sends_to_another_site_is_not_lost(tmp_path):
    world = through_hub_c()
    balance(world, "b", "d", packets=2)
    assert fates(analyze(world, tmp_path))["lost"] == 0


def test_a_flow_that_crossed_is_not_lost_just_after_a_balancer_begins_to_send_it_elsewhere(tmp_path):
    world = through_hub_c()
    for n in range(400):
        asked = world.packet("a", "b", src_port=20000, dst_port=514, ip_id=n + 1)
        site, given = ("b", asked) if n < 200 else ("d", replace(asked, dst=world.host("d", number=77)))
        world.carry(T0 + n * 20 * MS, ("a-h1", asked), ("c-h1", asked), *[(tap, given) for tap in TAILS[site]])
    got = fates(analyze(world, tmp_path), dst_port=514)
    assert (got["delivered"], got["unknown"], got["lost"]) == (200, 200, 0)


def a_whole_path_beside_blind_taps(taps, server, moved_from_s, declares_drops):
    """The path's one flow crosses, and then goes to that site's server, or with none ends inside the hub or before
    it. The `taps` are blind from 5 s to 11 s."""
    world = through_hub_c(per_second=0, seconds=14)
    for n in range(700):
        asked = world.packet("a", "b", src_port=20000, dst_port=514, ip_id=n + 1)
        site = "b" if n < 50 * moved_from_s else server
        given = asked if site == "b" else replace(asked, dst=world.host(site or "b", number=77))
        at_the_hub = [("c-h1", asked), *[(tap, given) for tap in TAILS.get(site, [])]]
        world.carry(T0 + n * 20 * MS, ("a-h1", asked), *at_the_hub)
    for tap in taps.split():
        world.taps[tap].blind = lambda time: 5 * S < time - T0 < 11 * S
        world.taps[tap].declares_drops = world.taps[tap].format.pcapng = declares_drops
    return world


@pytest.mark.parametrize(
    "taps, server, moved_from_s, declares_drops",
    [
        ("c-h1", "c", 7, False),
        ("c-h1", "d", 7, True),
        ("c-e1", "c", 7, False),
        ("c-h2", "d", 7, True),
        ("c-h2", "d", 0, False),
        ("c-h1 c-h2 c-e1", "c", 0, False),
        ("c-h1 c-h2 c-e1", "d", 2, True),
    ],
)
def test_a_path_that_a_balancer_moves_whole_is_not_lost_while_the_hub_is_blind(
    tmp_path, taps, server, moved_from_s, declares_drops
):
    rows = analyze(a_whole_path_beside_blind_taps(taps, server, moved_from_s, declares_drops), tmp_path)
    assert fates(rows)["unknown"] == 700 - 50 * moved_from_s and not any(row["lost"] for row in rows)


def test_two_truths_a_hub_fails_or_its_taps_go_dark_just_as_its_balancer_takes_a_whole_path(tmp_path):
    """Unknown would hide every failure of a hub from the paths that only send datagrams through it."""

    def captures_of(is_moved):
        world = through_hub_c(per_second=0, seconds=14)
        for n in range(700):
            asked = world.packet("a", "b", src_port=20000, dst_port=514, ip_id=n + 1)
            way = [(tap, asked) for tap in ["a-h1", "c-h1", *TAILS["b"]]]
            moved = [*way[:2], ("c-e1", replace(asked, dst=world.host("c", number=77)))]
            world.carry(T0 + n * 20 * MS, *(way if not 250 <= n < 550 else moved if is_moved else way[:1]))
        for tap in "c-h1", "c-h2", "c-e1":
            world.taps[tap].blind = lambda time: 5 * S + 5 * MS < time - T0 < 11 * S + 5 * MS
        return world

    moved, failed = captures_of(True), captures_of(False)
    assert [tap.pcap() for tap in moved.taps.values()] == [tap.pcap() for tap in failed.taps.values()]
    assert fates(analyze(failed, tmp_path)) == {"delivered": 400, "lost": 300}
