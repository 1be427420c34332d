#!/usr/bin/python3 -B
"""Random networks with hubs, NAT, multicast, borrowed sources and one wrong source, whose true delays are known.

    tests/system/random_sources.py FIRST_SEED COUNT [analyze|replay|live]

A cluster is started only for `replay` and `live`, which need a network namespace of their own (`unshare -n`).
"""

import random
import sys
from itertools import combinations
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rig.clocked_wan import Net, back, key, multicast, site_of  # noqa: E402

SECONDS = 12
# Live rows wait for no third site, so they trust a source for a moment after its first packets.
ONSET = {"analyze": 0, "replay": 0, "live": 3}


class World:
    def __init__(self, seed):
        dice = self.dice = random.Random(seed)
        self.spokes = ["a", "b", "c", "d"][: dice.randint(2, 4)]
        self.has_hub = dice.random() < 0.7
        sites = self.spokes + ["hub"] * self.has_hub
        self.edged = [site for site in sites if dice.random() < 0.5]
        self.probes = [f"{site}-red" for site in sites] + ["hub-blue"] * self.has_hub + ["a-blue"] * self.has_hub
        self.probes += [f"{site}-edge" for site in self.edged]
        # A site with an edge may have its one source at either stage.
        self.free = []
        for site in self.edged:
            stage = dice.choice([None, None, True, False])
            self.free += [name for name in self.at(site) if name.endswith("-edge") == stage]
        for site in sites:
            self.free += [name for name in self.at(site) if name not in self.free] * (dice.random() < 0.15)
        self.receivers = dice.sample(sites[1:], dice.randint(0, len(sites) - 1))
        via = {site: ["hub"] if self.has_hub and site not in ("a", "hub") else [] for site in sites}
        more = multicast(*self.receivers) if self.receivers else ""
        sources = dict.fromkeys(self.free, "none")
        self.net = Net(via, " ".join(self.probes), sources, more=more, seconds=SECONDS, seed=seed)
        self.ways = []
        self.add_traffic()
        self.lie = dice.choice([0, 1, 1, -1, -1]) * dice.choice([0.003, 0.012, 0.04, 0.09, 0.18])
        site = dice.choice(sites)
        self.liars = [name for name in self.at(site) if name not in self.free] if self.lie else []
        if len(self.liars) > 1 and dice.random() < 0.5:
            self.liars = [dice.choice(self.liars)]
        for name in self.probes:
            offset, drift = dice.uniform(-0.002, 0.002), dice.uniform(-10e-6, 10e-6)
            if name in self.free:
                self.net.error[name] = lambda t, offset=offset, drift=drift: offset + drift * t
            elif name in self.liars:
                self.net.error[name] = lambda t: self.lie

    def at(self, site):
        return [name for name in self.probes if site_of(name) == site]

    def way_between(self, one, other):
        if one == "a" and self.has_hub:
            taps = ["a-blue", "hub-blue"] + ["hub-red", f"{other}-red"] * (other != "hub")
        else:
            taps = [f"{one}-red", f"{other}-red"]
        return [f"{one}-edge"] * (one in self.edged) + taps + [f"{other}-edge"] * (other in self.edged)

    def add_traffic(self):
        dice = self.dice
        for one, other in combinations(self.spokes + ["hub"] * self.has_hub, 2):
            if one != "a" and dice.random() < 0.4:
                continue
            way = self.way_between(one, other)
            for near, far in zip(way, way[1:]):
                if site_of(near) != site_of(far):
                    for ends in (near, far), (far, near):
                        self.net.ms.setdefault(ends, dice.choice([5, 10, 30, 60]) + 0.5)
            has_nat, pps = dice.random() < 0.3, dice.choice([20, 100])
            self.net.flow(" ".join(way), pps, nat=has_nat and "out")
            self.net.flow(back(" ".join(way)), pps, nat=has_nat and "in")
            self.ways += [way, way[::-1]]
        if self.receivers:
            tree = [" ".join(self.way_between("a", site)) for site in self.receivers]
            self.net.flow(tree, dice.choice([1, 10, 100]), group="239.1.1.1")

    def is_contradicted(self):
        """Whether some packet arrives before it left, by the sources of two taps that it passed."""
        for way in self.ways:
            for (first, near), (last, far) in combinations(enumerate(way), 2):
                ms = sum(self.net.ms.get(hop, 0.05) for hop in zip(way[first:last], way[first + 1 :]))
                shift = self.lie * 1000 * ((far in self.liars) - (near in self.liars))
                if not {near, far} & set(self.free) and ms + shift < -0.5:
                    return True
        return False

    def faults(self, how="analyze"):
        try:
            rows = getattr(self.net, how)()
        finally:
            self.net.close()
        rows = [row for row in rows if not row["flow"] and row["delay_us"]]
        assert rows
        rows = [row for row in rows if row["time"] - self.net.t0 >= ONSET[how]]
        if self.liars:
            # The liar files its packets by its own time.
            wrong = self.net.wrong(rows, 0.06 + abs(self.lie)) if self.is_contradicted() else []
            return sorted({(*key(row), "is outside its bound") for row, _, _ in wrong})
        faults = {(*key(row), "is outside its bound") for row, _, _ in self.net.wrong(rows)}
        for row in rows:
            if row["delay_us"]["degraded"] and not {row["from"], *row["to"]} & set(self.free):
                faults.add((*key(row), "is degraded"))
        return sorted(faults)


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:3])
    failed = 0
    for seed in range(first, first + count):
        world = World(seed)
        if faults := world.faults(*sys.argv[3:]):
            failed += 1
            print(seed, world.lie, world.liars, "free:", world.free, len(faults), faults[:3], flush=True)
    print(f"{failed} of {count} networks failed")
    sys.exit(failed > 0)
