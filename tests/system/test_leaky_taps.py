"""A tap that is seen to lack packets gives no loss, on whichever of its lanes that is seen (docs/leaky-taps.md)."""

import itertools
import random
import re
import signal
import subprocess
import time
import zlib
from collections import Counter
from dataclasses import replace

import pytest
from frames import Packet, plain
from harness import sojourn, wait_for
from players import analyze, final_rows, replay, stream_all
from taps import MS, S, T0, World

SECONDS = 8
FEED_PORT = 5004


def converse(world, site, start=T0, seconds=SECONDS, lose=lambda n: False):
    """500 packets a second from 40 of the site's clients to their servers at b, each with an answer."""
    for n in range(500 * seconds):
        flow = world.random.randrange(120)
        v6, host = flow % 4 == 3, 1 + flow % 40 + 256 * (flow % 40 // 20)
        proto, port = [(6, 443), (6, 2049), (17, FEED_PORT)][flow % 3]
        client, server = world.host(site, v6, host), world.host("b", v6, host)
        asked = world.packet(site, "b", proto=proto, src_port=20000 + flow, dst_port=port, seq=n)
        answer = world.packet("b", site, proto=proto, src_port=port, dst_port=20000 + flow, ack=n)
        sent = start + n * 2 * MS
        reach = len(world.stages(site)) if lose(n) else 4
        world.send(sent, site, "b", replace(asked, src=client, dst=server), reach=reach)
        if not lose(n):
            world.send(sent + 21 * MS, "b", site, replace(answer, src=server, dst=client))


def feed(world, start=T0, seconds=SECONDS, lose=lambda n: False):
    """200 datagrams a second from a to eight hosts at b, with no answer."""
    for n in range(200 * seconds):
        v6 = n % 8 == 7
        packet = world.packet("a", "b", v6, src_port=6000, dst_port=FEED_PORT)
        packet = replace(packet, dst=world.host("b", v6, 100 + n % 8 + 256 * (n % 2)))
        world.send(start + n * 5 * MS, "a", "b", packet, reach=len(world.stages("a")) if lose(n) else 4)


def by_chance(share, seed=3):
    chance = random.Random(seed)
    return lambda packet: chance.random() < share


def every(nth):
    count = itertools.count()
    return lambda packet: next(count) % nth == 0


def one_link_of(links, tapped=1, fields=("src", "dst")):
    return lambda packet: zlib.crc32(repr([getattr(packet, name) for name in fields]).encode()) // 7 % links < tapped


# Each makes the test of which packets a tap keeps.
THINNINGS = {
    "leaks-a-tenth": lambda: by_chance(0.9),
    "samples-1-in-2": lambda: by_chance(0.5),
    "samples-1-in-11": lambda: every(11),
    "samples-1-in-100": lambda: by_chance(0.01),
    "one-link-of-two": lambda: one_link_of(2),
    "three-links-of-four": lambda: one_link_of(4, 3, ("src", "dst", "src_port", "dst_port")),
    "one-link-both-ways": lambda: lambda p: zlib.crc32("".join(sorted([p.src, p.dst])).encode()) // 7 % 2 == 0,
    "only-its-own-host": lambda: lambda p: "10.2.0.1" in (p.src, p.dst),
    "tcp-only": lambda: lambda p: p.proto == 6,
    "ipv4-only": lambda: lambda p: ":" not in p.src,
    "not-a-port": lambda: lambda p: FEED_PORT not in (p.src_port, p.dst_port),
    "not-a-vlan": lambda: lambda p: not any(host.startswith("10.2.1.") for host in (p.src, p.dst)),
}


def three_sites(thinning=None, one_in=1, taps="h1", start=T0, seconds=SECONDS):
    world = World({site: taps for site in "abc"}, one_in=one_in)
    if thinning:
        keeps = THINNINGS[thinning]()
        world.stages("b")[0][0].wire = lambda packet: plain(packet) if keeps(packet) else []
    world.chatter(start - S, start + (seconds + 4) * S)
    return world


def totals(rows, since=0):
    """Of the path rows from a to b: the counts, and how many rows give each reason."""
    found = Counter()
    for row in rows:
        path = (row["src_site"], row["dst_site"], row["segment"], row["flow"])
        if path == ("a", "b", "end_to_end", None) and row["time"] >= since // S:
            found.update({count: row[count] for count in ("sent", "lost", "unknown")})
            found.update(cause["reason"] for cause in row["unknown_because"])
    return found


def assert_only_unknown(rows):
    found = totals(rows)
    assert found["lost"] == 0 and found["unknown"] > 0, found


@pytest.mark.parametrize("taps, one_in", [("h1", 1), ("h1", 16), ("e1 h1", 16)])
@pytest.mark.parametrize("shown_by", "ac")
@pytest.mark.parametrize("thinning", THINNINGS)
def test_a_thinned_tap_gives_no_loss(tmp_path, thinning, shown_by, taps, one_in):
    world = three_sites(thinning, one_in, taps)
    converse(world, shown_by)
    feed(world)
    assert_only_unknown(analyze(world, tmp_path))


@pytest.mark.parametrize("one_in", [1, 16])
@pytest.mark.parametrize("shown_by", "ac")
@pytest.mark.parametrize("thinning", THINNINGS)
def test_nor_does_one_that_is_thinned_for_a_while(tmp_path, thinning, shown_by, one_in):
    world = three_sites(thinning, one_in, seconds=15)
    tap = world.taps["b-h1"]
    for part, tap.wire in enumerate([plain, tap.wire, plain]):
        converse(world, shown_by, T0 + part * 5 * S + 400 * MS, 5)
        feed(world, T0 + part * 5 * S + 400 * MS, 5)
    assert_only_unknown(analyze(world, tmp_path))


@pytest.mark.parametrize("one_in", [1, 16])
@pytest.mark.parametrize("shown_by", "ac")
@pytest.mark.parametrize("thinning", THINNINGS)
@pytest.mark.parametrize("trouble", ["leaky-witness", "busy-vpn"])
def test_nor_does_one_whose_strangers_have_another_possible_cause(tmp_path, trouble, thinning, shown_by, one_in):
    world = three_sites(thinning, one_in)
    if trouble == "leaky-witness":
        keeps = by_chance(0.8, seed=4)
        world.taps[f"{shown_by}-h1"].wire = lambda packet: plain(packet) if keeps(packet) else []
    for n in range(500 * SECONDS * (trouble == "busy-vpn")):
        wrapped = Packet("10.2.9.1", "198.51.100.7", 50, payload=b"ESP!" + world.random.randbytes(60))
        world.taps["b-h1"].hear(T0 + n * 2 * MS, plain(wrapped))
    converse(world, shown_by)
    feed(world)
    assert_only_unknown(analyze(world, tmp_path))


@pytest.mark.parametrize("thinning", ["tcp-only", "not-a-vlan", "one-link-of-two"])
def test_the_flows_that_a_filtered_tap_sees_keep_their_loss(tmp_path, thinning):
    world = three_sites(thinning)
    converse(world, "c")
    keeps = THINNINGS[thinning]()
    flows = (replace(world.packet("a", "b", proto=6), dst=world.host("b", number=n)) for n in range(200, 250))
    seen = next(filter(keeps, flows))
    for n in range(100 * SECONDS):
        packet = replace(seen, seq=n, payload=world.packet("a", "b").payload)
        world.send(T0 + n * 10 * MS, "a", "b", packet, reach=2 - (n % 50 == 25))
    found = totals(analyze(world, tmp_path))
    assert (found["lost"], found["unknown"]) == (2 * SECONDS, 0)


def test_a_tap_that_sees_only_a_share_of_arrivals_gives_no_loss_on_a_lane_with_no_way_back(tmp_path):
    world, keeps = three_sites(), by_chance(0.1)
    world.taps["b-h1"].wire = lambda packet: plain(packet) if packet.dst.startswith("10.2.") and keeps(packet) else []
    converse(world, "c")
    feed(world)
    assert_only_unknown(analyze(world, tmp_path))


def test_one_missed_packet_hides_no_outage_on_another_lane(tmp_path):
    world = three_sites()
    count = itertools.count()
    world.taps["b-h1"].wire = lambda packet: [] if next(count) == 4001 else plain(packet)
    converse(world, "c")
    feed(world, lose=lambda n: 700 <= n < 900)
    assert totals(analyze(world, tmp_path))["lost"] == 200


@pytest.mark.parametrize("seed", [27, 33])
def test_a_leaky_mirror_gives_a_thin_lane_no_false_loss(seed):
    sojourn("scenarios", "leaky-mirror", "--seed", seed, "--seeds", 1, "--one-in", 1)


def test_one_early_clock_gets_no_other_sites_tap_doubted(tmp_path):
    scenario = tmp_path / "thin-lanes.toml"
    scenario.write_text(
        'sites = { count = 16 }\ntraffic = { loss_share = 0.01 }\n[[clock]]\nprobe = "ops-h1"\noffset_ms = 700\n'
    )
    table = sojourn("scenarios", scenario, "--seeds", 1, "--one-in", 16, check=False).stdout
    assert float(re.search(r"of what was owed: ([\d.]+)%", table)[1]) >= 99, table


def leaking_or_losing(leaks, **times):
    """Only the lane from b to c can tell whether a's missing packets arrived."""
    world = three_sites("leaks-a-tenth" if leaks else None, **times)
    converse(world, "c", **times)
    feed(world, lose=lambda n: not leaks and n % 10 == 5, **times)
    return world


def assert_right(rows, leaks, seconds=SECONDS):
    found = totals(rows)
    assert found["sent"] == 200 * seconds
    assert (found["lost"], found["unknown"] > 0) == ((0, True) if leaks else (20 * seconds, False)), found


@pytest.mark.parametrize("leaks", [True, False])
@pytest.mark.parametrize("collectors, in_turn", [(1, True), (4, False)])
def test_a_replay_waits_for_the_taps_other_lanes(start_cluster, tmp_path, collectors, in_turn, leaks):
    world = leaking_or_losing(leaks)
    cluster = start_cluster(world.network(), collectors)
    if in_turn:
        world.write(tmp_path)
        for name in world.taps:
            assert cluster.run(name, "--read", tmp_path / f"{name}.pcap").wait(120) == 0
    else:
        replay(cluster, world)
    assert_right(final_rows(cluster, T0, T0 + SECONDS * S), leaks)


def replay_without(absent, world, start_cluster):
    """The totals from a to b, once they are final."""
    cluster = start_cluster(world.network(), 1)
    del world.taps[absent]
    replay(cluster, world)
    path = {"src_site": "a", "dst_site": "b", "state": "final"}
    sent = sum(len(packets) for key, packets in world.truth.items() if key[:3] == ("a", "b", "end_to_end"))
    wait_for(lambda: totals(cluster.rows(**path))["sent"] == sent, 30)
    return totals(cluster.rows(**path))


@pytest.mark.parametrize("leaks", [True, False])
def test_loss_is_unknown_if_only_a_third_site_that_never_comes_could_check_the_tap(start_cluster, leaks):
    found = replay_without("c-h1", leaking_or_losing(leaks), start_cluster)
    assert found["lost"] == 0 and found["inconclusive"] == SECONDS
    assert leaks or found["unknown"] == 20 * SECONDS


@pytest.mark.parametrize("answered", [True, False], ids=["a-way-back", "nothing-leaves"])
def test_a_third_site_that_never_comes_hides_no_other_loss(start_cluster, answered):
    world = three_sites()
    for site in "ac" * answered:
        converse(world, site)
    feed(world, lose=lambda n: n % 10 == 5)
    found = replay_without("c-h1", world, start_cluster)
    assert (found["lost"], found["unknown"]) == (20 * SECONDS, 0)


def test_nor_does_a_fourth_site_to_which_the_tap_sends_little(start_cluster):
    world = World({site: "h1" for site in "abcd"})
    world.chatter(T0 - S, T0 + (SECONDS + 4) * S)
    converse(world, "c")
    for n in range(10 * SECONDS):
        world.send(T0 + n * 100 * MS, "b", "d")
    feed(world, lose=lambda n: n % 10 == 5)
    found = replay_without("d-h1", world, start_cluster)
    assert (found["lost"], found["unknown"]) == (20 * SECONDS, 0)


def soon():
    return (time.time_ns() // S + 6) * S


def test_a_live_probe_passes_on_a_leak_as_it_begins(start_cluster):
    cluster = start_cluster(three_sites().network(), 3)
    start = soon()
    world = three_sites(start=start, seconds=2 * SECONDS)
    converse(world, "c", start)
    feed(world, start, lose=lambda n: n < 400 and n % 10 == 5)
    keeps = by_chance(0.9)
    world.taps["b-h1"].wire = lambda packet: plain(packet) if keeps(packet) else []
    converse(world, "c", start + SECONDS * S)
    feed(world, start + SECONDS * S)
    for stream in stream_all(cluster, world).values():
        stream.finish()
    rows = final_rows(cluster, start, start + 2 * SECONDS * S)
    later = totals(rows, start + SECONDS * S)
    assert (totals(rows)["lost"], later["lost"], later["unknown"] > 0) == (40, 0, True)


def test_a_short_loss_wait_misses_no_leak_that_analyze_allows_for(start_cluster):
    """b's tap leaks all along, but b sends nothing for 3 s."""
    start = soon()
    world, keeps = three_sites(start=start, seconds=5), by_chance(0.9)
    world.wait_ms = 500
    world.taps["b-h1"].wire = lambda packet: plain(packet) if keeps(packet) else []
    feed(world, start, 5)
    converse(world, "c", start + 3 * S, 2)
    cluster = start_cluster(world.network(), 1)
    for stream in stream_all(cluster, world).values():
        stream.finish()
    assert_only_unknown(final_rows(cluster, start + S, start + 5 * S))


def test_a_live_loss_that_a_dead_third_site_leaves_unchecked_is_unknown_within_10_s(start_cluster):
    cluster = start_cluster(three_sites().network(), 1)
    start = soon()
    world = leaking_or_losing(True, start=start, seconds=20)
    del world.taps["c-h1"]
    streams = stream_all(cluster, world)
    second = {"src_site": "a", "dst_site": "b", "state": "final", "start": start // S + 5, "end": start // S + 6}
    wait_for(lambda: totals(cluster.rows(**second))["sent"] > 0, 40)
    assert time.time() < second["end"] + 10
    assert_only_unknown(cluster.rows(**second))
    for stream in streams.values():
        stream.finish()


@pytest.mark.parametrize("leaks", [True, False])
def test_what_probes_spool_out_of_reach_is_reviewed(start_cluster, leaks):
    cluster = start_cluster(three_sites().network(), 1)
    start = soon()
    streams = stream_all(cluster, leaking_or_losing(leaks, start=start, seconds=20))
    cluster.signal("c1", signal.SIGSTOP)
    time.sleep((start - time.time_ns()) / S + 22)
    cluster.signal("c1", signal.SIGCONT)
    for stream in streams.values():
        stream.finish()
    assert_right(final_rows(cluster, start, start + 20 * S), leaks, 20)


def test_what_probes_catch_up_on_while_in_touch_is_reviewed(start_cluster):
    cluster = start_cluster(three_sites().network(), 1)
    start = soon()
    streams = stream_all(cluster, leaking_or_losing(True, start=start)).values()
    for since, stalled in [(start, True), (start + 4400 * MS, False)]:
        time.sleep(max(since - time.time_ns(), 0) / S)
        for stream in streams:
            stream.stalled = stalled
    for stream in streams:
        stream.finish()
    found = totals(final_rows(cluster, start, start + SECONDS * S))
    assert (found["lost"], found["tap_missed_packets"] > 0) == (0, True), found


def with_a_host_that_stops(host, seen_at, taps="h1", hub=False):
    """After 4 s, a's packets to `host` no longer reach b. They pass `seen_at`, as do all if that is a `hub`."""
    world = three_sites(taps=taps)
    near, far = world.stages("a"), world.stages("b")
    for n in range(200 * SECONDS):
        packet, sent = world.packet("a", "b", src_port=7000), T0 + n * 5 * MS
        packet, is_away = (replace(packet, dst=host(n // 2)), n >= 800) if n % 2 else (packet, False)
        path = [stage[0] for stage in near]
        path += [world.taps[name] for name in seen_at if is_away or hub]
        path += [stage[0] for stage in reversed(far) if not is_away]
        for hop, tap in enumerate(path):
            tap.hear(sent + hop * 5 * MS, plain(packet))
    return world


@pytest.mark.parametrize(
    "host", [lambda n: "10.2.0.77", lambda n: "10.2.8.1", lambda n: f"10.2.8.{n % 200}"], ids=["host", "lone", "subnet"]
)
@pytest.mark.parametrize("taps, seen_at", [("h1", ["c-h1"]), ("e1 h1", ["c-h1", "c-e1"])])
def test_hosts_that_move_to_a_third_site_and_send_no_answer_lose_nothing(tmp_path, host, taps, seen_at):
    found = totals(analyze(with_a_host_that_stops(host, seen_at, taps), tmp_path))
    assert (found["lost"], found["unknown"], found["address_moved"] > 0) == (0, 400, True)


def test_a_cluster_hears_of_a_moved_host_too(start_cluster):
    world = with_a_host_that_stops(lambda n: "10.2.0.77", ["c-h1"])
    cluster = start_cluster(world.network(), 3)
    replay(cluster, world)
    assert_only_unknown(final_rows(cluster, T0, T0 + SECONDS * S))


@pytest.mark.parametrize(
    "taps, seen_at, hub",
    [("h1", [], False), ("h1", ["c-h1"], True), ("e1 h1", ["c-h1"], True), ("h1 h2", ["c-h1", "c-h2"], False)],
    ids=["no-third-site", "it-sees-what-arrives-too", "two-stages", "in-and-out"],
)
def test_a_host_that_is_cut_off_behind_a_hub_loses_its_packets(tmp_path, taps, seen_at, hub):
    assert totals(analyze(with_a_host_that_stops(lambda n: "10.2.0.77", seen_at, taps, hub), tmp_path))["lost"] == 400


def test_a_hub_does_not_call_transit_a_moved_subnet(start_cluster, tmp_path):
    world = World({"a": "h1", "b": "h1", "hub": "h1"})
    converse(world, "a")
    world.taps["hub-h1"].frames = list(world.taps["a-h1"].frames)
    cluster = start_cluster(world.network(), 1)
    world.write(tmp_path)
    hub = cluster.run("hub-h1", "--read", tmp_path / "hub-h1.pcap", stderr=subprocess.PIPE, text=True)
    assert "at hub" not in hub.communicate(timeout=60)[1]


def captures(world):
    return {name: tap.pcap() for name, tap in world.taps.items()}


def test_two_truths_a_filter_that_takes_nothing_on_the_way_out_reads_as_loss(tmp_path):
    filtered, lossy = three_sites(), three_sites()
    filtered.taps["b-h1"].wire = lambda packet: [] if packet.dst == "10.2.0.100" else plain(packet)
    feed(filtered)
    feed(lossy, lose=lambda n: n % 8 == 0)
    for world in filtered, lossy:
        for n in range(100 * SECONDS):
            world.send(T0 + n * 10 * MS, "b", "a")
    assert captures(filtered) == captures(lossy)
    assert totals(analyze(filtered, tmp_path))["lost"] == 25 * SECONDS


def test_two_truths_a_probe_that_sees_only_its_own_host_beside_one_way_traffic_reads_loss(tmp_path):
    unmirrored, lossy = three_sites("only-its-own-host"), three_sites()
    feed(unmirrored)
    feed(lossy, lose=lambda n: True)
    for world in unmirrored, lossy:
        for n in range(20 * SECONDS):
            world.send(T0 + n * 50 * MS, "a", "b", replace(world.packet("a", "b"), dst="10.2.0.1"))
            world.send(T0 + n * 50 * MS, "b", "a", replace(world.packet("b", "a"), src="10.2.0.1"))
    assert captures(unmirrored) == captures(lossy)
    assert totals(analyze(unmirrored, tmp_path))["lost"] > 0


def test_two_truths_what_a_tap_lacks_long_before_its_first_stranger_reads_as_loss(tmp_path):
    """b sends nothing for 4 s. Its tap leaks all along, or only from then on, after real loss."""

    def build(leaks_all_along):
        world, count = three_sites(), itertools.count()
        tap = world.taps["b-h1"]
        if leaks_all_along:
            tap.wire = lambda packet: [] if next(count) % 10 == 5 else plain(packet)
        feed(world, seconds=4, lose=lambda n: not leaks_all_along and n % 10 == 5)
        keeps = by_chance(0.9)
        tap.wire = lambda packet: plain(packet) if keeps(packet) else []
        converse(world, "c", T0 + 4 * S, 4)
        feed(world, T0 + 4 * S, 4)
        return world

    assert captures(build(True)) == captures(build(False))
    rows = analyze(build(True), tmp_path)
    assert (totals(rows)["lost"], totals(rows, T0 + 2 * S)["lost"]) == (40, 0)


def one_flow_past(taps, beside_others):
    """a sends to one host, and its packets pass `taps`. None stands for a place with no tap."""
    world = three_sites()
    if beside_others:
        converse(world, "a")
    for n in range(100 * SECONDS):
        packet = replace(world.packet("a", "b", src_port=7000), dst="10.2.0.77")
        for hop, name in enumerate(taps):
            if name:
                world.taps[name].hear(T0 + (n * 10 + hop * 5) * MS, plain(packet))
    return world


@pytest.mark.parametrize(
    "new_place, beside_others, says",
    [(None, True, "lost"), ("c-h1", False, "lost"), ("c-h1", True, "unknown")],
    ids=["untapped-place", "all-that-the-path-carries", "a-hub-for-one-host"],
)
def test_two_truths_a_silent_host_has_moved_or_its_packets_are_dropped(tmp_path, new_place, beside_others, says):
    moved = one_flow_past(["a-h1", new_place], beside_others)
    way_to_b = ["a-h1", new_place, "b-h1"]
    dropped_on_the_last_leg = one_flow_past(way_to_b[:-1], beside_others)
    assert captures(moved) == captures(dropped_on_the_last_leg)
    assert totals(analyze(moved, tmp_path))[says] == 100 * SECONDS
    assert totals(analyze(one_flow_past(way_to_b, beside_others), tmp_path))[says] == 0


def standbys_beside_a_mirror(mirror_from):
    """The first carrier loses one packet in 50. The second taps see only a mirror of them all, from a to b."""
    world = World({"a": "h1 h2", "b": "h1 h2"})
    for n in range(1000):
        packet, sent = world.packet("a", "b"), T0 + n * 10 * MS
        world.send(sent, "a", "b", packet, reach=2 - (n % 50 == 25))
        mirrored = Packet("10.1.255.1", "10.2.255.1", 47, payload=b"\0\0\x88\xbe" + plain(packet)[0])
        for name, later in ("a-h2", MS), ("b-h2", 21 * MS):
            world.taps[name].hear(sent + later, plain(mirrored))
    world.chatter(T0 - S, T0 + 14 * S)
    for name in ["a-h2", "b-h2"] * (mirror_from is not None):
        world.taps[name].clock += f"\nmirror_from = {mirror_from}"
    return world


@pytest.mark.parametrize(
    "mirror_from, sent, lost, unknown",
    [(None, 2000, 0, 20), ([], 2000, 20, 0), (["10.9.0.0/16"], 2000, 20, 0), (["10.1.255.1"], 1000, 0, 0)],
    ids=["undeclared", "no-feed", "another-feed", "its-feed"],
)
def test_a_standby_opens_only_a_mirror_that_the_file_gives_it(tmp_path, mirror_from, sent, lost, unknown):
    """A mirror that stays shut is a flow of its own."""
    found = totals(analyze(standbys_beside_a_mirror(mirror_from), tmp_path))
    assert (found["sent"], found["lost"], found["unknown"]) == (sent, lost, unknown)


def test_a_standby_that_cannot_tell_whose_mirror_it_sees_names_the_line_to_add(tmp_path):
    warnings = sojourn("analyze", *standbys_beside_a_mirror(None).write(tmp_path)).stderr
    assert 'mirror_from = ["10.1.255.1"]' in warnings
