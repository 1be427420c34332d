"""A network with a hub, edges, a NAT and a multicast group, and the truth of each of its path rows."""
import collections
import itertools

from rig.live_cluster import Flow, named, packets_of, probe, ranges, say, site

LEG = 120_000


def network():
    file = {
        "sampling": {"one_in": 1, "key_epoch": 0},
        "matching": {"loss_wait_ms": 2000},
        "site": [site("a", 1, via=["hub"]), site("hub", 2), site("b", 3), site("n", 4)],
        "probe": [
            probe("a-e", None, "edge"),
            probe("a-h", "Red"),
            probe("hub-r", "Red"),
            probe("hub-b", "Blue"),
            probe("b-h", "Blue"),
            probe("b-e", None, "edge"),
            probe("n-h", "Blue"),
            probe("n-e", None, "edge"),
        ],
        "multicast": [{"groups": ["239.1.0.0/16"], "receivers": ["n"]}],
    }
    named(file, "site", "n")["prefixes"].append("198.51.100.1/32")
    pub = "198.51.100.1"

    def lose(*at):
        return lambda second, n: at[n // 4 % len(at)] if n % 4 == 3 else None

    ab = [("a-e", 0), ("a-h", 300), ("hub-r", LEG), ("hub-b", LEG + 500), ("b-h", 2 * LEG), ("b-e", 2 * LEG + 300)]
    ba = [(p, us) for (p, _), (_, us) in zip(reversed(ab), ab)]
    flows = [
        Flow("a", "b", "10.1.0.1", "10.3.0.1", 7000, ab, 40, lose(2, 4)),
        Flow("b", "a", "10.3.0.1", "10.1.0.1", 7001, ba, 40, lose(4, 2)),
        Flow("a", "hub", "10.1.0.1", "10.2.0.1", 7002, ab[:3], 20, lose(2)),
        Flow("hub", "a", "10.2.0.1", "10.1.0.1", 7003, [("hub-r", 0), ("a-h", LEG), ("a-e", LEG + 300)]),
        Flow("b", "hub", "10.3.0.1", "10.2.0.1", 7004, ba[:3]),
        Flow("hub", "b", "10.2.0.1", "10.3.0.1", 7005, [("hub-b", 0), ("b-h", LEG), ("b-e", LEG + 300)], 20, lose(1)),
        Flow(
            "n",
            "b",
            "10.4.0.1",
            "10.3.0.1",
            7006,
            [("n-e", 0), ("n-h", 300, pub), ("b-h", LEG, pub), ("b-e", LEG + 300, pub)],
            20,
            lose(2),
        ),
        Flow(
            "b",
            "n",
            "10.3.0.1",
            pub,
            7007,
            [("b-e", 0), ("b-h", 300), ("n-h", LEG), ("n-e", LEG + 300, None, "10.4.0.1")],
        ),
        Flow("b", "n", "10.3.0.9", "239.1.1.1", 7008, [("b-e", 0), ("b-h", 300), ("n-h", LEG), ("n-e", LEG + 300)]),
    ]
    return file, flows


def segments(flow):
    names = [hop.probe for hop in flow.hops]
    first, last = int(names[0].endswith("-e")), len(names) - 1 - names[-1].endswith("-e")
    found = [("wan", first, last), ("end_to_end", 0, len(names) - 1)]
    found += [("egress", 0, 1)] * first + [("ingress", last, last + 1)] * names[-1].endswith("-e")
    return found + [("transit" if (i - first) % 2 else "leg", i, i + 1) for i in range(first, last)]


def truth(flows, start, end):
    """[sent, lost] by second, port, segment and tap."""
    counts = collections.defaultdict(lambda: [0, 0])
    for flow, second in itertools.product(flows, range(start - 1, end)):
        for (_, stamps), (segment, a, b) in itertools.product(packets_of(flow, second), segments(flow)):
            if a < len(stamps):
                count = counts[stamps[a] // 10**6, flow.port, segment, flow.hops[a].probe]
                count[0] += 1
                count[1] += b >= len(stamps)
    return counts


def check(rig, start, end, show=True):
    """Flow rows against the truth. Returns the seconds of each kind of difference."""
    rows, lacks = rig.final("flows", start=start, end=end)
    true, notes, seen = truth(rig.flows, start, end), collections.defaultdict(list), set()
    for r in rows:
        k = r["time"], r["flow"]["dst_port"], r["segment"], rig.taps.get(r["from"], r["from"])
        sent, lost = true.get(k, (0, 0))
        why = ",".join(sorted({f"{u['reason']}" for u in r["unknown_because"]}))
        kind = (
            "WRONG twice"
            if k in seen
            else "WRONG false loss"
            if r["lost"] > lost
            else "WRONG count"
            if r["sent"] > sent
            else "WRONG delivered"
            if r["delivered"] > sent - lost
            else f"unknown {why}"
            if why
            else "WRONG short"
            if r["one_in"] == 1 and r["sent"] + r.get("repeats", 0) < sent
            else None
        )
        seen.add(k)
        if kind:
            notes[kind].append(
                (*k, {f: r[f] for f in ("sent", "delivered", "lost", "unknown", "one_in")}, (sent, lost))
            )
    paths = {
        (r["time"], r["src_site"], r["dst_site"], r["segment"], r["from"]): r
        for r in rig.final(start=start, end=end)[0]
    }
    ends = {flow.port: flow.path for flow in rig.flows}
    for k in true:
        if k not in seen and start <= k[0] < end and (k[2] != "leg" or k[1] < 7002):
            row = paths.get((k[0], *ends[k[1]], *k[2:]))
            notes[f"no row; path row {row and sorted({u['reason'] for u in row['unknown_because']})}"].append(k)
    for kind, found in sorted(notes.items()) if show else ():
        if found:
            say(
                "   ",
                kind,
                len(found),
                ranges(k[0] for k in found),
                found[:3] if "WRONG" in kind else sorted({f"{k[1]}/{k[2]}/{k[3]}" for k in found})[:10],
            )
    if lacks and show:
        say("    named", lacks[:3])
    return notes
