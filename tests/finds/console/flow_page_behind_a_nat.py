#!/usr/bin/python3 -B
# bug: flows-4, slow
"""A flow's page says "no samples" only of a segment that sampled none of its packets, and "lost the most" only of
the step that did.

Three flows to ops lose 20% in the WAN. north's passes a NAT at its source, and west's one before ops's hand-off.
east's passes one at its hub, south, and loses 2% before it and the 20% after. Probes replay the captures into
`sojourn up`. --control leaves the NATs out. """
import random
import re

from rig.flow_lists import CONTROL, main, need
from rig.browser_replays import SECONDS, frame, network, open_browser, quiet_taps, replay

PER_SECOND = 100
SITES = {"ops": 1, "north": 2, "west": 3, "east": 4, "south": 5}
PREFIXES = {site: [f"10.{number}.0.0/16", f"198.51.100.{number}/32"] for site, number in SITES.items()}
PROBES = {
    "ops-e1": None,
    "ops-h1": "Red",
    "north-e1": None,
    "north-h1": "Red",
    "west-e1": None,
    "west-h1": "Red",
    "east-e1": None,
    "east-h1": "Blue",
    "south-h1": "Blue",
    "south-h2": "Red",
}
SERVER = ("10.1.0.9", 7001)
CASES = {"north": "NAT at the source", "west": "NAT at the far end", "east": "NAT at a hub"}


def ends_at(probe, src):
    client = (f"10.{SITES[src]}.0.7", 5000)
    if CONTROL:
        return client, SERVER
    if src == "west":
        return client, SERVER if probe.startswith("ops") else ("198.51.100.1", 7001)
    if src == "north":
        return client if probe == "north-e1" else ("198.51.100.2", 40000), SERVER
    return client if probe in ("east-e1", "east-h1", "south-h1") else ("198.51.100.4", 40000), SERVER


def captures():
    chance, taps = random.Random(1), quiet_taps(PREFIXES, PROBES)
    for src in CASES:
        route = [f"{src}-e1", f"{src}-h1", *["south-h1", "south-h2"] * (src == "east"), "ops-h1", "ops-e1"]
        for number in range(SECONDS * PER_SECOND):
            at, payload = number * 10**6 // PER_SECOND + 500, chance.randbytes(64)
            for hops, probe in enumerate(route):
                if (probe == "ops-h1" and number % 5 == 2) or (probe == "south-h1" and number % 50 == 24):
                    break
                at += 4000 if probe in ("ops-h1", "south-h1") else 100
                taps[probe].append((at, frame(*ends_at(probe, src), number + 1, 64 - hops, payload)))
    return taps


def play(rig):
    replay(rig, network(PREFIXES, {"east": "south"}, PROBES), captures())
    open_browser(rig)
    end = rig.zero + SECONDS + 1
    pages, empty, blamed = 0, 0, []
    for src, case in CASES.items():
        path = dict(src_site=src, dst_site="ops")
        lost = {
            (row["segment"], row["from"]): row["lost"]
            for row in rig.rows("flows", **path, start=rig.zero, end=end, step="all")
        }
        truth = {
            ("egress", f"{src}-e1"): 0,
            ("ingress", "ops-h1"): 0,
            ("wan", f"{src}-h1"): 200,
            ("end_to_end", f"{src}-e1"): 200,
        }
        if src == "east":
            truth |= {
                ("wan", "east-h1"): 220,
                ("end_to_end", "east-e1"): 220,
                ("leg", "east-h1"): 20,
                ("transit", "south-h1"): 0,
                ("leg", "south-h2"): 200,
            }
        need(lost == truth, f"{case}: the API's losses are {lost}")
        for line in need(rig.open("flows", **path, range=60, end=end)["flows"], "no flows are listed"):
            screen = rig.follow(line["links"][0]["href"])
            where = (case, line["links"][0]["text"])
            need(any(box["loss"] for box in screen["entries"]), "the flow's page has no figure")
            tells = re.search(r"NAT|translat|rewritten|(other|public|private) (address|name)", screen["text"])
            stages = [one["stage"] for one in screen["empty"] if one["text"] == "no samples" and not tells]
            boxes = "; ".join(f"{box['stage']} {box['loss']['text']}" for box in screen["entries"] if box["loss"])
            rig.judge(where, not stages, f'"no samples" in {stages}, beside {boxes}')
            pages, empty = pages + 1, empty + bool(stages)
            if src == "east":
                marked = [box for box in screen["entries"] if "lost the most" in box["stage"]]
                wrong = [box for box in marked if "south-h2" not in box["name"]]
                rig.judge(
                    where,
                    not wrong and (marked or tells),
                    f'"lost the most" is on {[box["name"] for box in marked]}; Blue lost 20 and Red 200',
                )
                blamed += wrong
    return (
        f'{empty} of {pages} pages say "no samples" of a measured segment, and {len(blamed)} says that '
        "Blue (20 packets) lost the most, where Red lost 200"
    )


main(play, "an untrue word on a flow's page")
