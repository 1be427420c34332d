"""east reaches ops through the declared hub south, whose NAT gives its packets another source address. west reaches
ops directly.

The hub lists that address in its prefixes, as docs/nat.md and docs/deploying.md say. All taps are healthy.
--control leaves the NAT out. --private takes an address of the hub's LAN, --spokes one that east lists, and
--unlisted one of no site.
--sampled keeps 1 in 16. """
import random
import sys

from rig.flow_lists import CONTROL, need
from rig.browser_replays import SECONDS, frame, network, quiet_taps, replay

PER_SECOND, FLOWS = 1000, 20
PREFIXES = {
    "ops": ["10.1.0.0/16"],
    "south": ["10.2.0.0/16", "198.51.100.2/32"],
    "east": ["10.3.0.0/16", "198.51.100.3/32"],
    "west": ["10.4.0.0/16"],
}
PROBES = {"ops-h1": "Red", "south-h1": "Blue", "south-h2": "Red", "east-h1": "Blue", "west-h1": "Red"}
ADDRESSES = {"--private": "10.2.255.1", "--spokes": "198.51.100.3", "--unlisted": "203.0.113.1"}
ADDRESS = next((ADDRESSES[option] for option in sys.argv if option in ADDRESSES), "198.51.100.2")


def captures(answered, lost_share):
    """Red loses `lost_share` of each site's packets to ops."""
    chance, taps = random.Random(1), quiet_taps(PREFIXES, PROBES)
    for index, site in enumerate(("east", "west")):
        for number in range(SECONDS * PER_SECOND):
            flow, at = number % FLOWS, number * 10**6 // PER_SECOND + 100 * index
            client, server = (PREFIXES[site][0].replace("0/16", str(7 + flow)), 5000 + flow), (
                f"10.1.{index}.9",
                7001 + index,
            )
            outer = client if CONTROL else (ADDRESS, 40000 + flow)
            route = {
                "east": [
                    ("east-h1", client, 0),
                    ("south-h1", client, 4000),
                    ("south-h2", outer, 4100),
                    ("ops-h1", outer, 8100),
                ],
                "west": [("west-h1", client, 0), ("ops-h1", client, 8100)],
            }[site]
            asked, answer, is_lost = chance.randbytes(64), chance.randbytes(64), chance.random() < lost_share
            for hops, (probe, near, delay) in enumerate(route[:-1] if is_lost else route):
                taps[probe].append((at + delay, frame(near, server, number + 1, 64 - hops, asked)))
                if answered and not is_lost:
                    taps[probe].append((at + 17000 - delay, frame(server, near, number + 20001, 61 + hops, answer)))
    return taps


def play_hub(rig, answered, lost_share):
    """Returns the path rows of the whole time, the `wan` rows to ops by source, and the incidents."""
    replay(
        rig,
        network(PREFIXES, {"east": "south"}, PROBES, 16 if "--sampled" in sys.argv else 1),
        captures(answered, lost_share),
    )
    window = dict(start=rig.zero, end=rig.zero + SECONDS + 1)
    rows = rig.rows(**window, step="all")
    wan = {row["src_site"]: row for row in rows if (row["dst_site"], row["segment"]) == ("ops", "wan")}
    for site in ("east", "west"):
        need(
            site in wan and wan[site]["sent"] * wan[site]["one_in"] > 0.7 * SECONDS * PER_SECOND,
            f"too few samples from {site}",
        )
    return rows, wan, rig.get("incidents", **window)["incidents"]


def place_of(row):
    return f"{row['src_site']} → {row['dst_site']}", row["segment"], row["from"]


def fates_of(row):
    reasons = "".join(f", {one['reason']} at {one['probe']}" for one in row["unknown_because"])
    return f"{row['delivered']} delivered, {row['lost']} lost and {row['unknown']} unknown{reasons}"
