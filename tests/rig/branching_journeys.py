"""Packets that branch, get lost or are rewritten on their way, on top of clocked_wan.py."""
import collections
import sys

from rig.clocked_wan import CONTROL, Net, key, main, multicast, site_of, udp  # noqa: F401


def send(net, flow, way, pps, start=0, end=None, data=None, ident=True, even=False, make=udp, **devices):
    """`flow` is (source, destination, source port, destination port). `way` names the taps in order, with a comma
    between the branches of a packet that is copied. A word in `devices` is a function that rewrites the flow.
    The word `router` is one more hop, and `wire` one fewer. `flow`, `way` and `data` may be functions of the time."""
    luck = net.random
    number, t = luck.randrange(65536), start + luck.random() / pps
    while t < (end or net.seconds):
        number += 1
        payload = data(t) if callable(data) else data or luck.randbytes(32)
        known = {(): (None, 0, 64, flow(t) if callable(flow) else flow)}
        for branch in (way(t) if callable(way) else way).split(","):
            past = ()
            for word in branch.split():
                last, ms, ttl, now = known[past]
                past += (word,)
                if past in known:
                    continue
                if word in devices:
                    known[past] = last, ms, ttl, devices[word](now)
                    continue
                if word in ("router", "wire"):
                    known[past] = last, ms, ttl + (word == "wire") - (word == "router"), now
                    continue
                if last:
                    step = net.ms.get((last, word), 0.04 if site_of(last) == site_of(word) else 10)
                    ms, ttl = ms + (step(t) if callable(step) else step) + luck.uniform(0, net.jitter), ttl - 1
                known[past] = word, ms, ttl, now
                net.frames[word].append((t + ms / 1000, make(*now, payload, ttl, number * ident)))
        t += (1 if even else luck.uniform(0.5, 1.5)) / pps
    net.truth["end"].append((t - 1, 0))


def reverse(flow):
    return flow[1], flow[0], flow[3], flow[2]


def rows_of(net):
    """Path rows and flow rows. --live streams to real probes and collectors, and otherwise `analyze` reads files."""
    if "--live" in sys.argv:
        return net.live() + net.lines("flows")
    return net.analyze("--rows", "all")


def table(rows, quiet=False, by=key):
    """Prints and returns the sums of the rows."""
    sums, groups = collections.defaultdict(collections.Counter), collections.defaultdict(list)
    for row in rows:
        groups[by(row)].append(row)
    for name, own in sorted(groups.items()):
        for row in own:
            for field in "sent", "delivered", "lost", "unknown", "duplicates", "repeats", "unseen", "packets":
                sums[name][field] += row.get(field) or 0
            sums[name]["timed"] += (row["delay_us"] or {}).get("count", 0)
        delays = [row["delay_us"] for row in own if row["delay_us"] and row["delay_us"]["min"] is not None]
        why = collections.Counter(f"{x['reason']}@{x.get('probe')}" for row in own for x in row["unknown_because"])
        if not quiet:
            print(
                " ",
                *name,
                *(f"{field}={n}" for field, n in sums[name].items() if n),
                f"1/{sorted({row['one_in'] for row in own})}",
                f"{min(d['min'] for d in delays):.0f}..{max(d['max'] for d in delays):.0f}" if delays else "",
                f"±{max(d['error_bound'] for d in delays):.0f}" if delays else "",
                dict(why) or "",
            )
    return sums
