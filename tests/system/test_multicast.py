"""Each declared receiver of a multicast group has rows of its own."""

import socket
from collections import Counter
from dataclasses import replace

import pytest
from frames import Packet
from harness import sojourn
from players import analyze, final_rows, replay
from taps import MS, S, T0, World

GROUPS = ["239.1.1.1", "ff3e::9"]
TICK = 50 * MS
CARRIERS = {"1": 'carrier = "Red"', "2": 'carrier = "Green"'}


class Feed(World):
    """Site a sends to a group. The others receive it. Hand-offs h1 are on Red, and h2 on Green."""

    def __init__(self, taps="e1 h1", group=GROUPS[0], **other_taps):
        super().__init__(dict.fromkeys("abc", taps) | other_taps)
        self.group = group
        self.extra_settings = '[[multicast]]\ngroups = ["239.1.0.0/16", "ff3e::/32"]\nreceivers = ["a", "b", "c"]\n'
        self.keys = {name: CARRIERS[name[-1]] for name in self.taps if "-h" in name}
        self.chatter(T0 - S, T0 + 24 * S)

    def network(self):
        text = super().network().replace("prefixes", "link_mbps = 1000\nprefixes")
        for name, keys in self.keys.items():
            text = text.replace(f'name = "{name}"', f'name = "{name}"\n{keys}')
        return text

    def run(self, way_of):
        """Sends 20 packets a second for 20 s. `way_of(tick)` gives the taps passed, each with the routers before it."""
        for tick in range(400):
            packet = replace(self.packet("a", "b", ":" in self.group, src_port=7000), dst=self.group)
            for name, hops in way_of(tick).items():
                tap = self.taps[name]
                tap.hear(T0 + tick * TICK + hops * 3 * MS, tap.wire(replace(packet, ttl=64 - hops)))
        return self

    def with_unicast_back(self):
        """On each carrier, which shows that the hand-offs do not see each other's frames."""
        for tick in range(800):
            self.send(T0 + tick * TICK // 2, "bc"[tick % 2], "a", via=tick // 2 % len(self.stages("b")[-1]))
        return self

    def say(self, tap, time, joins):
        """In IGMPv2 or MLDv1."""
        if ":" in self.group:
            body = bytes([131 if joins else 132, 0, 0, 0, 0, 0, 0, 0]) + socket.inet_pton(socket.AF_INET6, self.group)
            message = Packet("fe80::1", self.group if joins else "ff02::2", proto=253, payload=body, ttl=1)
            frame = self.taps[tap].wire(message)[0]
            self.taps[tap].hear(time, [frame[:20] + bytes([58]) + frame[21:]])
        else:
            body = bytes([0x16 if joins else 0x17, 0, 0, 0]) + socket.inet_aton(self.group)
            message = Packet(self.host(tap[0]), self.group if joins else "224.0.0.2", proto=2, payload=body, ttl=1)
            self.taps[tap].hear(time, self.taps[tap].wire(message))


def way(*receivers):
    return {"a-e1": 0, "a-h1": 1} | {
        f"{site}-{tap}": hops for site in receivers for tap, hops in (("h1", 4), ("e1", 5))
    }


def fates(rows, dst, segment="wan", seconds=range(20), **fields):
    total = Counter()
    for row in rows:
        is_wanted = all(row.get(name) == value for name, value in fields.items()) and row["time"] - T0 // S in seconds
        if (row["src_site"], row["dst_site"], row["segment"], row["flow"]) == ("a", dst, segment, None) and is_wanted:
            total += {fate: row[fate] for fate in ("delivered", "lost", "unknown", "repeats")}
    return dict(total)


@pytest.mark.parametrize("group", GROUPS)
def test_a_receiver_that_is_cut_off_shows_loss_and_one_that_left_shows_none(tmp_path, group):
    world = Feed(group=group).run(lambda tick: way(*"bc" if tick < 100 else "c" if tick >= 300 and tick % 2 else ""))
    world.say("c-e1", T0 + 3 * S, joins=False)
    world.say("c-e1", T0 + 15 * S, joins=True)
    rows = analyze(world, tmp_path)
    for segment in ("wan", "end_to_end"):
        assert fates(rows, "b", segment) == {"delivered": 100, "lost": 300}
        assert fates(rows, "c", segment, range(15)) == {"delivered": 100, "unknown": 200}
        assert fates(rows, "c", segment, range(17, 20)) == {"delivered": 30, "lost": 30}
    assert fates(rows, "b", "egress") == fates(rows, "c", "egress") == {"delivered": 400}
    assert {cause["reason"] for row in rows if row["unknown"] for cause in row["unknown_because"]} == {"left_group"}
    assert {row["flow"]["dst"] for row in rows if row["flow"]} == {group}


@pytest.mark.parametrize("taps_at_b", ["e1 h1", "e1 h1 h2"])
def test_a_carrier_does_not_lose_what_it_takes_to_another_receiver(tmp_path, taps_at_b):
    """B has joined over Red, and c over Green. Red drops one packet in ten, and from 12 s on all."""

    def way_of(tick):
        return way(*"b" if tick % 10 and tick < 240 else "") | {"a-h2": 1, "c-h2": 4, "c-e1": 5}

    rows = analyze(Feed("e1 h1 h2", b=taps_at_b).run(way_of).with_unicast_back(), tmp_path)
    assert fates(rows, "b") == fates(rows, "b", carrier="Red") == {"delivered": 216, "lost": 184}
    assert fates(rows, "c") == fates(rows, "c", carrier="Green") == {"delivered": 400}


def test_a_carrier_loses_its_copy_where_both_bring_the_group(tmp_path):
    world = Feed("e1 h1 h2").run(lambda tick: way("b", "c") | {"a-h2": 1} | ({"b-h2": 7} if tick % 10 else {}))
    rows = analyze(world.with_unicast_back(), tmp_path)
    assert fates(rows, "b", carrier="Red") == {"delivered": 400}
    assert fates(rows, "b", carrier="Green") == {"delivered": 360, "lost": 40}


def test_a_hub_that_receives_a_group_and_passes_it_on_has_its_rows_and_its_legs(tmp_path):
    """C is behind the hub b. Red, before it, drops one packet in ten, and Green another."""
    world = Feed(b="e1 h1 h2", c="e1 h2")
    world.keys = {name: f'{keys}\ncircuit = "{name[-1]}"' for name, keys in world.keys.items()} | {"c": 'via = ["b"]'}

    def way_of(tick):
        hub = {} if tick % 10 == 0 else way("b") | {"b-h2": 5}
        return way() | hub | ({"c-h2": 8, "c-e1": 9} if tick % 10 > 1 else {})

    rows = analyze(world.run(way_of), tmp_path)
    assert fates(rows, "b") == fates(rows, "c", "leg", carrier="Red") == {"delivered": 360, "lost": 40}
    assert fates(rows, "b", "ingress") == fates(rows, "c", "transit") == {"delivered": 360}
    assert fates(rows, "c", "leg", carrier="Green") == {"delivered": 320, "lost": 40}
    assert not any(row["duplicates"] or row.get("other_carriers") for row in rows if row["dst_site"] == "b")
    assert "circuit" not in sojourn("analyze", *world.write(tmp_path)).stderr


@pytest.mark.parametrize("with_circuits", [False, True])
def test_a_hub_is_not_owed_a_group_on_the_carrier_by_which_it_sends_it_on(tmp_path, with_circuits):
    """Red brings it to the hub b, and drops one in ten, then all. Green takes it from b to c, and from a to d."""
    world = Feed("e1 h1 h2", c="e1 h2", d="e1 h2")
    for name in world.keys if with_circuits else ():
        world.keys[name] += f'\ncircuit = "{"ad" if name in ("a-h2", "d-h2") else name[-1]}"'
    world.keys["c"] = 'via = ["b"]'

    def way_of(tick):
        hub = way("b") | {"b-h2": 5, "c-h2": 8, "c-e1": 9} if tick % 10 and tick < 200 else {}
        return way() | {"a-h2": 1, "d-h2": 4, "d-e1": 5} | hub

    rows = analyze(world.run(way_of), tmp_path)
    assert fates(rows, "b", seconds=range(10)) == {"delivered": 180, "lost": 20}
    assert fates(rows, "b", "end_to_end") == {"delivered": 180, "lost": 220}
    assert "lost" not in fates(rows, "b", carrier="Green")
    assert fates(rows, "b", seconds=range(15, 20), carrier="Red") == {"lost": 100}


def test_a_hand_off_names_traffic_that_its_circuit_cannot_carry(tmp_path):
    world = Feed("h1", a="h1 h2")
    world.keys = {name: f'circuit = "{"c" if name in ("a-h2", "c-h1") else "b"}"' for name in world.taps}
    world.run(lambda _: {"a-h1": 1, "a-h2": 1, "b-h1": 4, "c-h1": 4})
    assert "does not lead" not in sojourn("analyze", *world.write(tmp_path)).stderr
    for tick in range(20):
        world.send(T0 + tick * S, "a", "c")
    said = sojourn("analyze", *world.write(tmp_path)).stderr
    assert 'traffic between a and c passes this hand-off, though circuit "b" does not lead that way' in said


def test_a_leave_in_a_probes_first_batch_stands_for_the_gap_before_it(tmp_path):
    """That is how a probe that restarts reports the leaves that it remembers."""
    world = Feed().run(lambda tick: way("c"))
    tap = world.taps["b-e1"]
    tap.frames = [frame for frame in tap.frames if frame[0] >= T0 + 12 * S]
    world.say("b-e1", T0 + 12 * S + MS, joins=False)
    assert fates(analyze(world, tmp_path), "b") == {"unknown": 400}


def replay_in_parts(start_cluster, folder, world, order):
    """B's edge reads three files, which part at 6 s and 10 s."""
    cluster = start_cluster(world.network(), 1)
    edge = world.taps["b-e1"]
    frames, cuts = edge.frames, [0, T0 + 6 * S, T0 + 10 * S, T0 + 99 * S]
    for part in order:
        edge.frames = [frame for frame in frames if cuts[part] <= frame[0] < cuts[part + 1]]
        world.write(folder)
        assert cluster.run("b-e1", "--read", folder / "b-e1.pcap").wait(60) == 0
    others = [cluster.run(name, "--read", folder / f"{name}.pcap") for name in world.taps if name != "b-e1"]
    assert not any(probe.wait(60) for probe in others)
    return final_rows(cluster, T0, T0 + 19 * S)


@pytest.mark.parametrize("order", [(0, 1, 2), (1, 0, 2)])
def test_a_probe_that_reads_files_remembers_a_leave_for_the_later_ones(start_cluster, tmp_path, order):
    """B loses one packet in ten, and leaves in the second file."""
    world = Feed().run(lambda tick: way("b", "c") if tick % 10 and tick < 160 else way("c"))
    world.say("b-e1", T0 + 8 * S, joins=False)
    rows = replay_in_parts(start_cluster, tmp_path, world, order)
    assert fates(rows, "b", seconds=range(4)) == {"delivered": 72, "lost": 8}
    assert fates(rows, "b", seconds=range(8, 20)) == {"unknown": 240}


def test_a_leave_in_a_file_that_was_read_first_hides_no_earlier_loss(start_cluster, tmp_path):
    world = Feed().run(lambda tick: way("b", "c") if tick % 10 and tick < 360 else way("c"))
    world.say("b-e1", T0 + 18 * S, joins=False)
    rows = replay_in_parts(start_cluster, tmp_path, world, (2, 0, 1))
    assert fates(rows, "b", seconds=range(10)) == {"delivered": 180, "lost": 20}


def test_a_leave_in_a_file_that_was_read_late_takes_back_no_join(start_cluster, tmp_path):
    world = Feed().run(lambda tick: way("b", "c") if tick < 80 or 140 <= tick < 200 else way("c"))
    world.say("b-e1", T0 + 4 * S, joins=False)
    world.say("b-e1", T0 + 7 * S, joins=True)
    rows = replay_in_parts(start_cluster, tmp_path, world, (1, 0, 2))
    assert fates(rows, "b", seconds=range(14, 20)) == {"lost": 120}


@pytest.mark.parametrize(
    "with_circuits, hub_leaves, reasons",
    [(True, False, set()), (False, False, {"inconclusive"}), (False, True, {"left_group"})],
)
def test_a_spokes_prune_is_not_its_hubs_leave(tmp_path, with_circuits, hub_leaves, reasons):
    """C is behind the hub b, and prunes from an address of the carrier's. The group then stops reaching b."""
    world = Feed(b="e1 h1 h2", c="e1 h2")
    for name in world.keys if with_circuits else ():
        world.keys[name] += f'\ncircuit = "{name[-1]}"'
    world.keys["c"] = 'via = ["b"]'
    world.run(lambda tick: way("b") | {"b-h2": 5, "c-h2": 8, "c-e1": 9} if tick < 100 else way())
    prune = bytes.fromhex("23000000 0100 ac100002 0001 00d2 01000020 ef010101 0000 0001 01000720 c0000201")
    for tap in world.taps["c-h2"], world.taps["b-h2"]:
        tap.hear(T0 + 5 * S, tap.wire(Packet("172.16.0.1", "224.0.0.13", proto=103, payload=prune, ttl=1)))
    if hub_leaves:
        world.say("b-e1", T0 + 4 * S, joins=False)
    rows = [row for row in analyze(world, tmp_path) if row["dst_site"] == "b"]
    assert {cause["reason"] for row in rows for cause in row["unknown_because"]} == reasons
    assert fates(rows, "b", "end_to_end") == {"delivered": 100, "unknown" if reasons else "lost": 300}


def test_a_cluster_serves_each_receivers_rows_reports_and_incidents(start_cluster, tmp_path):
    world = Feed().run(lambda tick: way("c") if 100 <= tick < 340 else way("b", "c"))
    for tick in range(20):
        world.send(T0 + tick * S + 7 * MS, "a", "c")
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    rows = final_rows(cluster, T0, T0 + 19 * S)
    assert fates(rows, "b") == {"delivered": 160, "lost": 240}
    assert fates(rows, "c") == fates(analyze(world, tmp_path), "c") == {"delivered": 420}
    period = {"start": T0 // S, "end": T0 // S + 20}
    flows = cluster.get("flows", dst=world.group, segment="wan", step="all", **period)
    assert {row["dst_site"]: row["lost"] for row in flows["rows"]} == {"b": 240, "c": 0}
    assert flows["unavailable"] == []
    report = cluster.get("report", carrier="Red", **period)
    assert {line["dst_site"]: line["lost"] for line in report["lines"] if line["sent"]} == {"b": 240, "c": 0}
    assert report["unmeasured"] == []
    incidents = cluster.get("incidents", **period)["incidents"]
    assert [(one["kind"], one["dst_site"]) for one in incidents] == [("outage", "b")]
