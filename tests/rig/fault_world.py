"""The measured network: its file, and the plan from which fault_tap.c makes both the traffic and the truth.

ops and hub have an edge and a hand-off on each of Blue and Red. north (edge, Red) and isle (Red) reach Blue through
hub. south (Blue) has only a hand-off. nat (edge, Blue) has a NAT by port between its taps. ops sends a multicast
group to south, nat and north, and south one to ops and hub. Rates differ a thousandfold, and some paths are idle
for a while. A third of the flows lose nothing outside outages, so that false loss shows under sampling too."""

import random

SITES = {
    "ops": ["e", "blue", "red"],
    "hub": ["e", "blue", "red"],
    "north": ["e", "red"],
    "south": ["blue"],
    "nat": ["e", "blue"],
    "isle": ["red"],
}
SPOKES = {"north", "isle"}
GROUPS = [("ops", "239.1.1.1", ["south", "nat", "north"]), ("south", "239.2.2.2", ["ops", "hub"])]
# With `tangle`, groups also come from a spoke, the hub and behind the NAT. At 2 the NAT lies beyond both of its
# site's taps.
# At 3 the hub has a NAT for north. At 4 the spokes' traffic turns round at the hub, and a firewall beyond south's tap
# renumbers TCP.
TANGLE = [
    ("north", "239.3.3.3", ["ops", "hub", "south"]),
    ("nat", "239.4.4.4", ["ops", "isle"]),
    ("hub", "239.5.5.5", ["south", "nat"]),
]


class World:
    def __init__(
        self,
        seed=1,
        rate=1000,
        flows=6,
        one_in="1",
        sites=None,
        link_mbps=10000,
        loss_wait_ms=2000,
        free_clocks=(),
        tangle=0,
        slow=0,
        doubled=(),
    ):
        self.doubled = doubled  # These taps show each packet twice.
        self.tangle, self.slow = tangle, slow  # With `slow`, a third of the WAN links take up to 600 ms.
        self.seed, self.rate, self.flows, self.one_in, self.link_mbps, self.loss_wait_ms, self.free_clocks = (
            seed,
            rate,
            flows,
            one_in,
            link_mbps,
            loss_wait_ms,
            free_clocks,
        )
        self.sites = {s: SITES.get(s, ["blue"]) for s in sites or SITES}
        self.spokes = SPOKES & set(self.sites) if "hub" in self.sites else set()
        self.groups = [
            (a, g, [b for b in to if b in self.sites])
            for a, g, to in GROUPS + TANGLE * bool(tangle)
            if a in self.sites and set(to) & set(self.sites)
        ]
        self.probes = [f"{s}-{p}" for s, taps in self.sites.items() for p in taps]
        self.number = {s: i + 1 for i, s in enumerate(self.sites)}
        self.inside_nat = ["nat-e"] + ["nat-blue"] * (
            tangle == 2
        )  # The taps that see private addresses. With none there is no NAT.
        self.delays_ms = {}  # By (from probe, to probe). Others are drawn.
        self.senders = list(self.sites)
        self.rates = {}  # By (source, destination). Others follow from `rate`.
        self.pairs = None  # If given, only these directions have traffic, and none of them idles.
        self.spells = None  # (from probe, to probe, start, seconds, loss in 10,000, added ms); None draws some

    def file(self):
        text = "[sampling]\none_in = %s\n[matching]\nloss_wait_ms = %d\n" % (
            '"auto"' if self.one_in == "auto" else self.one_in,
            self.loss_wait_ms,
        )
        for s, n in self.number.items():
            public = ', "198.51.100.1/32"' * (s == "nat") + ', "203.0.113.1/32"' * (s == "north" and self.tangle == 3)
            text += (
                f'[[site]]\nname = "{s}"\nprefixes = ["10.{n}.0.0/16", '
                f'"2001:db8:{n}::/48"{public}]\nlink_mbps = {self.link_mbps}\n' + 'via = ["hub"]\n' * (s in self.spokes)
            )
        for name in self.probes:
            site, tap = name.split("-")
            text += f'[[probe]]\nname = "{name}"\nsite = "{site}"\n' + (
                'position = "edge"\n' if tap == "e" else f'position = "handoff"\ncarrier = "{tap.title()}"\n'
            )
            text += 'clock = { source = "declared", max_error_us = 20 }\n' * (site not in self.free_clocks)
        for _, group, to in self.groups:
            text += f'[[multicast]]\ngroups = ["{group}/32"]\nreceivers = {to}\n'.replace("'", '"')
        return text + (
            '[[watch]]\nname = "command"\ndst_port = 5001\n[[sla]]\nmax_loss_percent = 1\nmax_p99_delay_ms = '
            "40\nmin_availability_percent = 99\n"
            '[[sla]]\nwatch = "command"\nmax_loss_percent = 1\n'
        )

    def route(self, a, b, f):
        out, back = [t for t in self.sites[a] if t != "e"], [t for t in self.sites[b] if t != "e"]
        if (a in self.spokes) != (b in self.spokes) and "hub" not in (a, b):
            x, y = ("red", "blue") if a in self.spokes else ("blue", "red")
            middle = [f"{a}-{x}", f"hub-{x}", f"hub-{y}", f"{b}-{y}"]
        elif self.tangle == 4 and {a, b} <= self.spokes:
            middle = [f"{a}-red", "hub-red", "hub-red", f"{b}-red"]
        else:
            both = [t for t in out if t in back]
            middle = [f"{s}-{both[f % len(both)]}" for s in (a, b)]
        return [f"{a}-e"] * ("e" in self.sites[a]) + middle + [f"{b}-e"] * ("e" in self.sites[b])

    def plan(self, t0, seconds):
        """Returns fault_tap.c's plan, and sets self.labels: what each number in its truth stands for."""
        chance, links, self.labels = random.Random(self.seed), {}, []
        lines = [f"T {self.seed} {t0}"] + [
            f"P {i} {chance.randint(-15000, 15000) * (300 if p.split('-')[0] in self.free_clocks else 1)}"
            for i, p in enumerate(self.probes)
        ]

        def link(x, y):
            if (x, y) not in links:
                wan = x.split("-")[0] != y.split("-")[0]
                links[x, y] = (
                    len(links) + 1,
                    self.delays_ms.get(
                        (x, y), chance.randint(4, 30) * (20 if self.slow and chance.random() < 0.33 else 1)
                    )
                    * 10**6
                    if wan
                    else 110000,
                    300000 if wan else 20000,
                )
                lines.append(f"L {len(links)} {chance.choice([0, 5, 20]) if wan else chance.choice([0, 0, 3])}")
            return links[x, y]

        def flow(a, receivers, f, rate, group=None, idle=(0, 0)):
            v6 = f % 5 == 3 and not {"nat", "north" * (self.tangle == 3)} & {a, *receivers} and not group
            proto, dscp = 6 if f % 3 == 2 and not group else 17, [0, 46, 0, 10][f % 4]

            def host(s, n):
                return f"2001:db8:{self.number[s]}::{n:x}" if v6 else f"10.{self.number[s]}.0.{n}"

            nodes, cuts = [], []
            for b in receivers:
                ends, parent, at = [host(a, 1 + f % 7), 10000 + f, group or host(b, 20 + f % 3), 5000 + f % 4], -1, []
                for hop, probe in enumerate(self.route(a, b, 0 if group else f)):
                    seen = list(ends)
                    if a == "nat" and self.inside_nat and probe not in self.inside_nat:
                        seen[:2] = "198.51.100.1", 40000 + f
                    if b == "nat" and self.inside_nat and probe not in self.inside_nat and not group:
                        seen[2] = "198.51.100.1"
                    if (
                        self.tangle == 3
                        and "hub" not in (a, b)
                        and probe.split("-")[0] not in self.spokes
                        and probe != "hub-red"
                    ):
                        if a == "north":
                            seen[:2] = "203.0.113.1", 50000 + f
                        if b == "north" and not group:
                            seen[2] = "203.0.113.1"
                    if (parent, probe, hop, seen) not in nodes:
                        nodes.append((parent, probe, hop, seen))
                    at.append(parent := nodes.index((parent, probe, hop, seen)))
                wan = [k for k in at if not nodes[k][1].endswith("-e")]
                parts = (
                    [("wan", wan[0], wan[-1]), ("end_to_end", at[0], at[-1])]
                    + [("egress", at[0], wan[0])] * (at[0] != wan[0])
                    + [("ingress", wan[-1], at[-1])] * (at[-1] != wan[-1])
                )
                if self.spokes & {a, b}:
                    parts += [("transit" if i % 2 else "leg", x, y) for i, (x, y) in enumerate(zip(wan, wan[1:]))]
                for segment, x, y in parts:
                    cuts.append(f"C {x} {y} {len(self.labels)}")
                    src, sport, dst, dport = nodes[x][3]
                    self.labels.append([a, b, segment, nodes[x][1], [src, dst, proto, sport, dport, dscp], nodes[y][1]])

            def line(parent, probe, hop, way, seen):
                return "N %d %d %d %d %d %d %s %d %s %d %d" % (
                    parent,
                    self.probes.index(probe),
                    64 - hop,
                    *way,
                    *seen,
                    777777 * (self.tangle == 4 and probe == "south-blue"),
                )

            made = [
                line(parent, probe, hop, link(nodes[parent][1], probe) if parent >= 0 else (0, 0, 1), seen)
                for parent, probe, hop, seen in nodes
            ]
            made += [
                line(k, probe, hop, (0, 20000, 10000), seen)
                for k, (_, probe, hop, seen) in enumerate(nodes)
                if probe in self.doubled
            ]
            lines.extend([f"F {int(v6)} {proto} {dscp} {int(f % 3 == 1)} {idle[0]} {idle[1]} {rate}", *made, *cuts])

        for a in self.sites:
            for b in self.sites:
                if a != b and a in self.senders and (self.pairs is None or (a, b) in self.pairs):
                    thin = "isle" in (a, b) and "ops" not in (a, b)
                    n, rate = (self.flows, self.rate) if "ops" in (a, b) else (2, 2 if thin else self.rate / 10)
                    rate = self.rates.get((a, b), rate)
                    idle = (
                        (chance.randint(3, 12), chance.randint(5, 25))
                        if "ops" not in (a, b)
                        and self.pairs is None
                        and (a, b) not in self.rates
                        and chance.random() < 0.3
                        else (0, 0)
                    )
                    for f in range(n):
                        flow(a, [b], f, rate / (f + 1) / sum(1 / (k + 1) for k in range(n)), idle=idle)
        for a, group, to in self.groups:
            for f in (0, 1):
                flow(a, to, f, self.rate / (10 + 90 * f), group)
        for i, probe in enumerate(self.probes):  # Local frames keep each tap from being silent.
            n = self.number[probe.split("-")[0]]
            lines += ["F 0 17 0 1 0 0 400", f"N -1 {i} 64 0 0 1 10.{n}.9.1 999 10.{n}.9.2 {900 + i}"]
        if self.spells is None:
            busy = [k for k in links if k[0].split("-")[0] != k[1].split("-")[0] and "ops" in k[0] + k[1]] + [
                k for k in links if k in (("hub-red", "hub-blue"), ("north-red", "hub-red"))
            ]
            self.spells = [
                (
                    *chance.choice(busy),
                    at + chance.random(),
                    chance.uniform(4, 7),
                    *chance.choice([(10000, 0), (10000, 0), (1500, 0), (0, 25)]),
                )
                for at in range(14, seconds - 8, 17)
            ]
        lines += [
            f"S {links[x, y][0]} {t0 * 10**9 + int(at * 1e9)} {t0 * 10**9 + int((at + length) * 1e9)} {loss} "
            f"{ms * 10**6}"
            for x, y, at, length, loss, ms in self.spells
        ]
        return "\n".join(lines) + "\n"
