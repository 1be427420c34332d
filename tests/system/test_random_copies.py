"""Unicast that a source or a hub copies onto two carriers, in random networks. The truth is each copy's taps."""

import os
from collections import Counter, defaultdict
from dataclasses import replace
from functools import cache
from random import Random

import pytest
from frames import plain
from random_ways import Graph, site_of
from taps import MS, S, T0, US

SECONDS, FAILS, MENDS = 16, 5, 11
SEEDS = range(int(os.environ.get("COPY_SEEDS", 25)))
# tests/known/test_hidden_copies.py expects each of these to fail.
SEEDS_THAT_HIDE_LOSS = (8, 18, 22)
# The two copies' ways. Taps that follow each other at different sites share a circuit.
SHAPES = {
    "two hubs": ("a-red h-red1 h-red2 b-red", "a-blue g-blue1 g-blue2 b-blue"),
    "one hub": ("a-red h-red1 h-red2 b-red", "a-blue h-blue1 h-blue2 b-blue"),
    "one goes direct": ("a-red h-red1 h-red2 b-red", "a-blue b-blue"),
    "the hub copies": ("a-green h-green h-red b-red", "a-green h-green h-blue b-blue"),
    "the hub passes one on": ("a-red h-red h-green b-green", "a-blue h-blue"),
}


def legs_of(way):
    return [pair for pair in zip(way, way[1:]) if site_of(pair[0]) != site_of(pair[1])]


class CopiedFlow:
    def __init__(self, seed):
        dice = self.dice = Random(seed)
        self.shape = sorted(SHAPES)[seed % len(SHAPES)]
        self.ways = [way.split() for way in SHAPES[self.shape]]
        legs = sorted({leg for way in self.ways for leg in legs_of(way)})
        self.named = dice.random() < 0.5
        circuits = {tap: f"c{n}" * self.named for n, leg in enumerate(legs) for tap in leg}
        hubs = sorted({site_of(tap) for tap in circuits} - {"a", "b"})
        self.world = Graph({"a": hubs, "b": hubs} | dict.fromkeys(hubs, []), circuits, ["b"])
        self.ms = dict(zip(map(frozenset, legs), dice.sample([5, 9, 21, 45, 93], len(legs))))
        self.routers = {frozenset(leg): dice.choice([0, 1, 1, 4]) for leg in legs}
        self.sick, self.share = dice.choice(legs), dice.choice([0, 0.1, 1])
        self.truth, self.delay_ms = defaultdict(Counter), {near: self.ms[frozenset((near, far))] for near, far in legs}
        self.answers = answers = [way[::-1] for way in self.ways if site_of(way[-1]) == "b" and dice.random() < 0.7]
        for time in range(T0 + 3 * MS, T0 + SECONDS * S, 20 * MS):
            is_dropped = FAILS < (time - T0) / S < MENDS and dice.random() < self.share
            self.send(time, self.world.packet("a", "b", src_port=7000), self.ways, is_dropped and self.sick, self.truth)
            answer = self.world.packet("b", "a", src_port=7001)
            self.send(time, answer, answers[: 1 if self.shape == "the hub copies" else 2], None, defaultdict(Counter))

    def send(self, start, packet, ways, dead_leg, truth):
        seen = {}
        for way in ways:
            time, ttl = seen.setdefault(way[0], (start, 64))
            for step in zip(way, way[1:]):
                if step == dead_leg:
                    break
                time += self.ms.get(frozenset(step), 0) * MS + self.dice.randrange(80 * US, 120 * US)
                time, ttl = seen.setdefault(step[1], (time, ttl - self.routers.get(frozenset(step), 1)))
        for tap, (time, ttl) in seen.items():
            self.world.taps[tap].hear(time, plain(replace(packet, ttl=ttl)))
            truth[tap]["lost" if dead_leg and tap == dead_leg[0] else "delivered"] += 1

    def __str__(self):
        return f"{self.shape}, named={self.named}, {self.sick} drops {self.share}, answers by {self.answers}"


@cache
def run(seed):
    flow = CopiedFlow(seed)
    return flow, flow.world.analyze()[0]


def hidden_loss(seed):
    """By tap: how many more than 1% of the copies that its leg lost are not called lost."""
    flow, rows = run(seed)
    legs = [row for row in rows if row["src_site"] == "a" and row["segment"] == "leg"]
    found = {tap: sum(row["lost"] for row in legs if row["from"] == tap) for tap in flow.delay_ms}
    return +Counter({tap: 0.99 * flow.truth[tap]["lost"] - lost for tap, lost in found.items()})


@pytest.mark.parametrize("seed", [seed for seed in SEEDS if seed not in SEEDS_THAT_HIDE_LOSS])
def test_each_copys_loss_is_found(seed):
    assert not hidden_loss(seed), str(run(seed)[0])


@pytest.mark.parametrize("seed", SEEDS)
def test_each_copy_has_its_own_fate_and_delay_on_each_leg(seed):
    flow, all_rows = run(seed)
    # A hub that passes on only Red's copy drops the packet itself if only Blue's came.
    dropped = {"h-blue": flow.truth["a-red"]["lost"]} if flow.shape == "the hub passes one on" else {}
    in_transit = Counter()
    for row in all_rows:
        in_transit[row["from"]] += row["lost"] if row["segment"] == "transit" else 0
    assert +in_transit == +Counter(dropped), str(flow)
    legs = [row for row in all_rows if row["src_site"] == "a" and row["segment"] == "leg"]
    assert {row["from"] for row in legs if row["sent"]} <= flow.delay_ms.keys(), str(flow)
    for tap, ms in flow.delay_ms.items():
        rows, truth = [row for row in legs if row["from"] == tap], flow.truth[tap]
        got = {key: sum(row[key] for row in rows) for key in ("sent", "delivered", "lost", "unknown", "repeats")}
        story = f"{tap} has {got} for {dict(truth)}: {flow}"
        assert got["sent"] <= truth.total() <= got["sent"] + got["repeats"], story
        assert got["lost"] <= truth["lost"] and got["delivered"] <= truth["delivered"], story
        assert got["delivered"] >= 0.99 * truth["delivered"], story
        for delay in filter(None, (row["delay_us"] for row in rows)):
            assert 1000 * ms <= delay["min"] and delay["max"] <= 1000 * ms + 120 + delay["error_bound"], story
        assert all(why["reason"] != "tap_missed_packets" for row in rows for why in row["unknown_because"]), story


@pytest.mark.parametrize("circuit", ["", "c"])
def test_a_hubs_tap_that_overhears_another_carrier_gives_no_loss(circuit):
    names = {"a-green": 1, "h-green": 1, "h-red": 2, "b-red": 2, "h-blue": 3, "b-blue": 3}
    world = Graph({"a": ["h"], "b": ["h"], "h": []}, {tap: circuit and f"c{n}" for tap, n in names.items()}, ["b"])
    way, quiet = "a-green h-green h-blue b-blue".split(), len(world.taps["h-blue"].frames)
    world.flow("a", world.host("b"), 50, lambda _: [way])
    world.flow("b", world.host("a"), 50, lambda _: [way[::-1]])
    world.taps["h-red"].frames += [(time - 5 * US, frame) for time, frame in world.taps["h-blue"].frames[quiet:]]
    rows = world.analyze()[0]
    assert not any(row["lost"] for row in rows)
    assert sum(row["delivered"] for row in rows if (row["segment"], row["from"]) == ("leg", "h-blue")) > 1200
