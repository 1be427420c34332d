#!/usr/bin/env python3
"""Draws networks as graphs of circuits, with a multicast tree over each, and checks the rows of `analyze`.

It shares no model with the emulator or the product. The truth is the list of taps that each copy passed.
"""

import argparse
import json
import socket
import struct
import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from frames import TUNNELS, Packet, ethernet, ip, plain
from harness import sojourn
from taps import MS, S, T0, US, Tap, World

GROUP = "239.1.1.1"
SECONDS = 26
# The tree may change at the first of these times, and a fault lasts between the other two.
CHANGE, FAILS, MENDS = 6, 10, 22

# One may be laid over any seed's network. Those that withhold evidence are checked only for what rows wrongly claim.
TWISTS = {"low-ttl": False, "gre": False, "1-in-16": True, "blind-tap": True, "restart": True, "no-pim": False}


def site_of(tap):
    return tap.split("-")[0]


def carrier_of(tap):
    return tap.split("-")[1].rstrip("0123456789")


class Unsent(list):
    """A branch that is left out. It takes its share of random numbers, so that the others keep their times."""


class Graph(World):
    """`via` has each site's hubs, and `circuits` each tap's circuit or "". A tap is SITE-edge or SITE-CARRIER[N]."""

    def __init__(self, via, circuits, receivers, one_in=1):
        super().__init__(dict.fromkeys(via, ""), one_in)
        self.via, self.circuits, self.flows = via, circuits, 0
        self.taps = {tap: Tap(tap, site_of(tap), "edge" if "-edge" in tap else "handoff") for tap in circuits}
        self.list_receivers(receivers)
        self.chatter(T0 - 5 * S, T0 + (SECONDS + 6) * S)

    def list_receivers(self, receivers):
        self.extra_settings = f'[[multicast]]\ngroups = ["239.1.0.0/16"]\nreceivers = {json.dumps(receivers)}\n'

    def network(self):
        keys = {site: f"link_mbps = 2000\nvia = {json.dumps(hubs)}" for site, hubs in self.via.items()}
        for tap, circuit in self.circuits.items():
            if "-edge" not in tap:
                keys[tap] = f'carrier = "{carrier_of(tap)}"' + (circuit and f'\ncircuit = "{circuit}"')
        text = super().network()
        for name, more in keys.items():
            text = text.replace(f'name = "{name}"', f'name = "{name}"\n{more}')
        return text

    def edge(self, site):
        return [tap for tap in self.taps if tap == f"{site}-edge"]

    def flow(self, source, to, per_second, branches_at, first_ttl=64):
        """`branches_at(second)` lists the taps of each copy in order. Copies share their common beginning."""
        self.flows += 1
        second = self.random.random() / per_second
        while second < SECONDS:
            packet = replace(self.packet(source, source, src_port=20000 + self.flows), dst=to)
            seen, heard = {}, set()
            for branch in branches_at(second):
                time, ttl = T0 + round(second * S), first_ttl
                for index, tap in enumerate(branch):
                    if index and site_of(branch[index - 1]) == site_of(tap):
                        time, ttl = time + self.random.randrange(80 * US, 120 * US), ttl - 1
                    elif index:
                        time += 10 * MS + self.random.randrange(300 * US)
                    time, ttl = seen.setdefault(tuple(branch[: index + 1]), (time, ttl))
                    heard |= set() if isinstance(branch, Unsent) else {tuple(branch[: index + 1])}
            for taps, (time, ttl) in (one for one in seen.items() if one[0] in heard):
                hearer = self.taps[taps[-1]]
                hearer.hear(time, hearer.wire(hearer.rewrite(replace(packet, ttl=ttl))))
            second += self.random.uniform(0.5, 1.5) / per_second

    def router_says(self, second, taps, source, joins, flags=4):
        """A PIM join or prune for one source. With `flags` 5 it is for that source on the shared tree."""
        body = bytes.fromhex("23000000 0100 ac100101 0001 00d2 01000020") + socket.inet_aton(GROUP)
        body += struct.pack("!2H4B", joins, not joins, 1, 0, flags, 32) + socket.inet_aton(self.host(source))
        message = Packet("172.16.1.2", "224.0.0.13", proto=103, payload=body, ttl=1)
        for tap in taps:
            self.taps[tap].hear(T0 + round(second * S), plain(message))

    def hosts_report(self, second, site, kind, sources, group=GROUP):
        """An IGMPv3 record of that kind, which names a host at each of those sites."""
        body = bytes.fromhex("22000000 00000001") + struct.pack("!BxH", kind, len(sources))
        body += b"".join(map(socket.inet_aton, [group, *map(self.host, sources)]))
        message = Packet(self.host(site), "224.0.0.22", 2, payload=body, ttl=1)
        for tap in self.edge(site):
            self.taps[tap].hear(T0 + round(second * S), plain(message))

    def hosts_leave(self, second, site, group=GROUP):
        self.hosts_report(second, site, 3, [], group)

    def analyze(self):
        """The path rows, and the warnings."""
        with TemporaryDirectory() as folder:
            done = sojourn("analyze", *self.write(Path(folder)), "--format", "jsonl")
        return [row for row in map(json.loads, done.stdout.splitlines()) if not row["flow"]], done.stderr


def in_gre(packet):
    """Each pair of hosts has a tunnel of its own, between addresses of no site."""
    ends = [f"192.0.{address.split('.')[0]}.{address.split('.')[1]}" for address in (packet.src, packet.dst)]
    return [ethernet(TUNNELS["gre"](ip(packet), ends))]


def counts_of(row):
    counts = Counter({name: row[name] for name in ("sent", "lost", "unknown", "repeats")})
    return +(counts + Counter({cause["reason"]: row["unknown"] for cause in row["unknown_because"]}))


@dataclass
class Outcome:
    seed: int
    traits: list[str]
    faults: dict[str, list[str]]  # By the check that failed
    placed: int  # Drops that are lost on their own step
    dropped: int
    story: str


class Trial:
    """With `alone` as "multicast" or "unicast", only the first source sends, and only to the victim."""

    def __init__(self, seed, twist=None, alone=None):
        self.seed, self.random, self.twist, self.alone = seed, Random(seed), twist, alone
        draw = self.random
        self.hubs = ["ha", "hb"][: draw.choice([0, 1, 1, 2])]
        self.ends = ["ra", "rb", "rc"][: draw.randint(1, 3)]
        self.sources = ["sa", "sb"][: draw.choice([1, 1, 1, 2])]
        self.is_shared, self.is_named = draw.random() < 0.4, draw.random() < 0.65
        self.is_provable = self.is_named and not self.is_shared
        sites = self.sources + self.hubs + self.ends
        edges = {f"{site}-edge": "" for site in sites if draw.random() < 0.7}
        self.links = defaultdict(list)  # The two taps of each circuit by which a site can be fed
        circuits = self.lay_circuits()
        self.receivers = self.ends + [hub for hub in self.hubs if draw.random() < 0.4]
        listers = draw.choice([self.sources, self.ends, self.sources + self.ends])
        via = {site: self.hubs if site in listers else ["ha"] if site == "hb" else [] for site in sites}
        self.graph = Graph(via, circuits | edges, self.receivers, 16 if twist == "1-in-16" else 1)
        self.trees = {source: self.tree(source) for source in self.sources}
        self.choose_fault()
        if alone:
            self.graph.list_receivers([self.victim])
        self.sent, self.lost = Counter(), Counter()
        self.twist_taps()

    def twist_taps(self):
        taps = list(self.graph.taps.values())
        if self.twist == "blind-tap":
            tap = Random(self.seed).choice(taps)
            tap.blind, tap.declares_drops = lambda time: FAILS + 3 < (time - T0) / S < MENDS - 3, True
        for tap in taps if self.twist == "gre" else ():
            if tap.position == "handoff":
                tap.wire = in_gre

    def lay_circuits(self):
        circuits, draw = {}, self.random
        for index, site in enumerate(self.hubs + self.ends):
            uppers = [draw.choice(self.sources + self.hubs[:index] * 2) for _ in range(draw.choice([1, 2, 2]))]
            if not set(uppers) & set(self.hubs):
                uppers += [source for source in self.sources if source not in uppers]
            for upper in uppers:
                name = draw.choice(["red", "blue", "green"]) + ("" if self.is_shared else str(len(circuits)))
                self.links[site].append([f"{upper}-{name}", f"{site}-{name}"])
                circuits |= dict.fromkeys(self.links[site][-1], name if self.is_named else "")
        return circuits

    def tree(self, source):
        """The hand-offs on the way to each receiver."""
        ways = {source: []}
        for site in self.hubs + self.ends:
            link = self.random.choice([link for link in self.links[site] if site_of(link[0]) in ways])
            ways[site] = ways[site_of(link[0])] + link
        return {site: ways[site] for site in self.receivers}

    def choose_fault(self):
        self.fault = self.random.choice(["none", "outage", "outage", "scattered", "hub", "leave", "move"])
        self.victim = self.random.choice(self.receivers)
        way = self.trees["sa"][self.victim]
        is_in_a_hub = self.fault == "hub" and len(way) > 2
        step = self.random.choice(range(1, len(way) - 1, 2) if is_in_a_hub else range(0, len(way), 2))
        self.broken, moved = way[step : step + 2], self.tree("sa")
        self.later_trees = dict(self.trees)
        if self.fault == "move":
            self.broken, self.later_trees["sa"] = moved[self.victim][-2:], moved
        for source in self.sources if self.fault == "leave" else ():
            self.later_trees[source] = {site: way for site, way in self.trees[source].items() if site != self.victim}

    def has_legs(self, source, to):
        return bool(self.graph.via[source] or self.graph.via[to])

    def key_of(self, source, to, segment, tap):
        """Where circuits do not prove the way, only the carrier or the hub counts. A `wan` with legs has neither."""
        if segment == "wan" and self.has_legs(source, to):
            tap = ""
        elif not self.is_provable:
            tap = site_of(tap) if segment == "transit" else carrier_of(tap)
        return source, to, segment, tap

    def is_left_out(self, source, to):
        return bool(self.alone) and (source, to) != ("sa", self.victim)

    def branch(self, source, to, taps):
        return Unsent(taps) if self.is_left_out(source, to) else taps

    def send(self, source, ways, second):
        """Gives one packet's branches, and notes their truth."""
        fails = self.fault in ("outage", "hub", "move") or (self.fault == "scattered" and self.random.random() < 0.1)
        branches = [self.branch(source, self.victim if len(ways) != 1 else next(iter(ways)), self.graph.edge(source))]
        for to, way in ways.items():
            cuts = [
                at for at in range(len(way)) if fails and FAILS < second < MENDS and way[at : at + 2] == self.broken
            ]
            passed = way[: cuts[0] + 1] if cuts else way + self.graph.edge(to)
            for at, tap in enumerate(passed[: len(way) - 1]):
                segments = ["transit" if at % 2 else "leg"] if self.has_legs(source, to) else []
                for segment in segments + ["wan"] * (at == 0):
                    key = self.key_of(source, to, segment, tap)
                    self.sent[key] += 1
                    self.lost[key] += bool(cuts) and (segment == "wan" or at == cuts[0])
            branches.append(self.branch(source, to, self.graph.edge(source) + passed))
        return branches

    def play(self, source):
        graph, first, later = self.graph, self.trees[source], self.later_trees[source]
        before, after = (
            {tap for to, way in tree.items() if not self.is_left_out(source, to) for tap in way}
            for tree in (first, later)
        )
        if self.twist == "no-pim" and self.fault != "leave":
            before = after = set()
        graph.router_says(-1, before, source, joins=True)
        graph.router_says(CHANGE - 0.02, after - before, source, joins=True)
        graph.router_says(CHANGE - 0.01, before - after, source, joins=False)
        ttl = 16 if self.twist == "low-ttl" else 64
        group = graph.host(self.victim) if self.alone == "unicast" else GROUP
        graph.flow(
            source, group, 30, lambda second: self.send(source, first if second < CHANGE else later, second), ttl
        )
        for to, way in self.tree(source).items():
            if self.random.random() < 0.6:
                graph.flow(source, graph.host(to), 15, lambda second: self.send(source, {to: way}, second))
                back = self.branch(source, to, graph.edge(to) + way[::-1] + graph.edge(source))
                graph.flow(to, graph.host(source), 15, lambda _: [back])

    def failed_checks(self, key, shown):
        source, to, segment, _ = key

        def on_path(counts, wanted):
            return [count for other, count in counts.items() if other[:3] == (source, to, wanted)]

        row, dropped = shown[key], sum(on_path(self.lost, "wan"))
        is_inner = segment in ("wan", "leg", "transit")
        has_left = self.fault == "leave" and to == self.victim
        is_in_doubt = any(leg["unknown"] for leg in on_path(shown, "leg"))
        # Where circuits do not prove the way, a packet may be unknown on another than its own.
        # Nor do captures show which of two hubs on one carrier it passed.
        is_plain = self.is_provable and self.fault == "none" and not TWISTS.get(self.twist)
        counted = row["sent"] if self.is_provable else (row["sent"] - row["unknown"]) * (len(self.hubs) < 2)
        checks = {
            "false_loss": row["lost"] > (self.lost[key] if is_inner else dropped * (segment == "end_to_end")),
            "off_the_way": is_inner and source in self.sources and not has_left and counted > self.sent[key],
            "step_hides_loss": is_inner
            and not is_in_doubt
            and row["lost"] + row["unknown"] + row["repeats"] < self.lost[key],
            "wan_hides_loss": segment == "wan" and sum(one["lost"] for one in on_path(shown, "wan")) < 0.99 * dropped,
            "doubts_a_plain_way": is_plain and is_inner and row["unknown"] + row["repeats"] > 0,
            "blames_a_tap": row["tap_missed_packets"] > 0,
        }
        return [name for name, failed in checks.items() if failed and not (TWISTS.get(self.twist) and "hides" in name)]

    def played(self):
        for source in self.sources:
            self.play(source)
        if self.fault == "leave":
            self.graph.hosts_leave(CHANGE - 1, self.victim)
        elif self.twist == "restart":
            # One site's probes begin in the fault, and so remember no way. They would remember a leave.
            site = Random(self.seed).choice([self.victim, self.victim, *self.hubs])
            for tap in (tap for tap in self.graph.taps.values() if tap.site == site):
                tap.frames = [frame for frame in tap.frames if frame[0] > T0 + (FAILS + 3) * S]
        return self.graph

    def totals(self, rows):
        shown = defaultdict(Counter, {key: Counter() for key in self.sent})
        for row in rows:
            shown[self.key_of(row["src_site"], row["dst_site"], row["segment"], row["from"])] += counts_of(row)
        return shown

    def compare(self, shown):
        """Other receivers and sources may only turn sure counts unknown. Alone, a group has the `wan` of unicast."""
        trials = (Trial(self.seed, self.twist, kind) for kind in ("multicast", "unicast"))
        alone, unicast = (trial.totals(trial.played().analyze()[0]) for trial in trials)
        keys = sorted(key for key in {*shown, *alone} if key[:2] == ("sa", self.victim))

        def doubts(counts, key):
            kinds = ("leg", "transit") if key[2] in ("leg", "transit") else key[2:3]
            return sum(counts[other]["unknown"] + counts[other]["repeats"] for other in keys if other[2] in kinds)

        for key in keys:
            pairs = ((shown, alone), (alone, shown))
            if any(one[key]["lost"] > other[key]["lost"] + doubts(other, key) for one, other in pairs):
                yield "others_change_it", f"{key} has {dict(shown[key])}, and alone {dict(alone[key])}"
            if key[2] == "wan" and self.fault != "leave" and alone[key] != unicast[key]:
                yield "unlike_unicast", f"{key} has {dict(alone[key])}, and as unicast {dict(unicast[key])}"

    def run(self, compares=False):
        rows, warnings = self.played().analyze()
        shown = self.totals(rows)
        faults = defaultdict(list)
        for name, line in self.compare(shown) if compares else ():
            faults[name].append(line)
        for key in sorted(shown):
            for name in self.failed_checks(key, shown):
                faults[name].append(
                    f"{key} has {dict(shown[key])}, and truly lost {self.lost[key]} of {self.sent[key]}"
                )
        if "though their circuits" in warnings:
            faults["blames_the_file"].append(warnings)
        traits = [("named" if self.is_named else "unnamed") + ("-shared" if self.is_shared else "-two-ended")]
        traits += [self.fault] + ["two-sources"] * (len(self.sources) > 1)
        traits += ["hub-receives"] * (self.receivers != self.ends)
        steps = [key for key in self.lost if key[2] != "wan" or not self.has_legs(*key[:2])]
        placed = sum(min(shown[key]["lost"], self.lost[key]) for key in steps)
        story = f"taps {list(self.graph.taps)}\nvia {self.graph.via}\ntrees {self.trees}\nlater {self.later_trees}"
        story += f"\nvictim {self.victim}, step {self.broken}"
        return Outcome(self.seed, traits, dict(faults), placed, sum(self.lost[key] for key in steps), story)


def outcome_of(seed, twist=None, compares=False):
    return Trial(seed, twist).run(compares)


def places_enough(outcomes):
    """With named two-ended circuits, 99% of drops must be lost on their own step."""
    provable = [one for one in outcomes if "named-two-ended" in one.traits]
    return sum(one.placed for one in provable) >= 0.99 * sum(one.dropped for one in provable)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", type=int, help="the first seed")
    parser.add_argument("count", type=int)
    parser.add_argument("--twist", choices=TWISTS)
    parser.add_argument("--compare", action="store_true", help="also run one path alone, as a group and as unicast")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("-v", "--verbose", action="store_true", help="print each wrong network, and its wrong counts")
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        judge = partial(outcome_of, twist=options.twist, compares=options.compare)
        outcomes = list(pool.map(judge, range(options.first, options.first + options.count)))
    for one in filter(lambda one: one.faults or not (TWISTS.get(options.twist) or places_enough([one])), outcomes):
        print(one.seed, *one.traits, "|", *one.faults or [f"placed {one.placed} of {one.dropped}"])
        if options.verbose:
            print(one.story, *(f"  {name}: {line}" for name in one.faults for line in one.faults[name]), sep="\n")
    for trait in sorted({trait for one in outcomes for trait in one.traits}) + ["all"]:
        some = [one for one in outcomes if trait in one.traits + ["all"]]
        print(
            f"{trait}: {sum(bool(one.faults) for one in some)} of {len(some)} wrong,",
            f"{sum('false_loss' in one.faults for one in some)} with false loss,",
            f"{sum(one.placed for one in some)} of {sum(one.dropped for one in some)} drops on their own step",
        )
    return any(one.faults for one in outcomes) or not (TWISTS.get(options.twist) or places_enough(outcomes))


if __name__ == "__main__":
    sys.exit(main())
