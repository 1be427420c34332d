#!/usr/bin/env python3
"""Writes scenario files that each mix three or four random faults, for `sojourn scenarios FOLDER/*.toml --seeds 1`.

Each has a seed of its own. Add `--one-in 0` to run each at its own sampling rate only, which is four times as fast.
"""

import argparse
import json
import re
from collections.abc import Callable
from pathlib import Path
from random import Random

SITES = ["north", "ops", "south"]
HOPS = ["wan", "wan", "egress", "ingress"]
Keys = dict[str, object]
Faults = list[Callable[[], str]]


def table(heading: str, **keys: object) -> str:
    return f"\n{heading}\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())


def window(chance: Random) -> Keys:
    start = round(chance.uniform(0, 6), 2)
    return {"from_s": start, "until_s": round(start + chance.uniform(0.3, 4), 2)}


def sometimes(chance: Random) -> Keys:
    return window(chance) if chance.random() < 0.6 else {}


def path_faults(chance: Random) -> Faults:
    pick = chance.choice

    def path(**keys: object) -> str:
        return table("[[path]]", src=pick([*SITES, "*"]), **keys)

    def rewriting(**keys: object) -> str:
        return path(hop=pick(["egress", "wan"]), rewrite=pick(["nat", "ipsec", "sequence", "public_nat"]), **keys)

    def two_carriers() -> str:
        slower = path(carrier=pick([1, 2]), delay_ms=pick([0, 15, 150]), loss_share=pick([0, 0.2]))
        return path(both_carriers=True, host_share=pick([0.3, 1])) + slower

    return [
        lambda: path(hop=pick(HOPS), loss_share=1, **window(chance)),
        lambda: path(hop=pick(HOPS), loss_share=0.2, burst_ms=30, **sometimes(chance)),
        lambda: path(queue_ms=300, **window(chance)),
        lambda: path(share=0.03, delay_ms=2300, **sometimes(chance)),
        lambda: path(share=0.05, duplicate_after_ms=pick([0.1, 5, 400]), **sometimes(chance)),
        lambda: path(share=pick([0.5, 1]), fail_over=True, **sometimes(chance)),
        lambda: path(share=pick([0.002, 0.03]), delay_ms=1500, jitter_ms=pick([1000, 3000])),
        lambda: path(share=pick([0.001, 0.01]), delay_ms=6000, jitter_ms=6000),
        lambda: path(share=pick([0.02, 1]), jitter_ms=pick([5, 80, 600]), **sometimes(chance)),
        lambda: path(delay_ms=pick([10, 30, 200]), **window(chance)),
        rewriting,
        lambda: rewriting(host_share=pick([0.1, 0.5])) + path(loss_share=1, **window(chance)),
        lambda: path(remark=True, fragment=True, torn_share=pick([0, 0.05, 1])),
        two_carriers,
    ]


def tap_faults(chance: Random, may_step: bool) -> Faults:
    """Each leaves evidence, however thin the traffic is."""
    pick = chance.choice

    def probes() -> str:
        return f"{pick(SITES)}-{pick(['*', 'e*', 'h*', 'e1', 'h1', 'h2'])}"

    def tap(**keys: object) -> str:
        return table("[[tap]]", probe=probes(), **keys)

    def overrun() -> str:
        probe = probes()
        drops = table("[[tap]]", probe=probe, missed_share=0.3, each_copy=True, declared=True, **window(chance))
        return table("[[tap]]", probe=probe, doubled=True) + drops

    def unreadable() -> str:
        disguise = pick(["tag", "link_type"])
        return tap(missed_share=pick([0.1, 1]), disguise=disguise, inbound_only=pick([True, False]), **window(chance))

    def free_clocks(patterns: list[str], **keys: object) -> str:
        probe = pick(patterns)
        return table("[[clock]]", probe=probe, source="none", offset_ms=pick([3, 4000, 1e7]), drift_ppm=100, **keys)

    # Two sites that slew as one give the captures of a longer path (second_truth_test.cpp).
    one_site = ["ops-*", "south-e*", "ops-h*"]

    def corrected_clocks() -> str:
        if may_step and chance.random() < 0.5:
            at = round(chance.uniform(0, 8), 2)
            return free_clocks(one_site, step_ms=pick([2, -2, 60, -60, 1500, -1500]), step_at_s=at)
        slew = pick([83333, -83333, 20000, 3000, 500, -500])
        return free_clocks(one_site, slew_ppm=slew, slew_at_s=chance.randrange(6))

    return [
        lambda: tap(copies=pick([2, 2, 3])),
        overrun,
        lambda: tap(sees_siblings=True),
        lambda: tap(missed_share=pick([0.1, 1]), declared=True, **window(chance)),
        unreadable,
        lambda: free_clocks([*one_site, "!(north-*)"]),
        corrected_clocks,
    ]


def stream_faults(chance: Random) -> Faults:
    pick = chance.choice

    def stream(**keys: object) -> str:
        return table("[[stream]]", **keys)

    def moved() -> str:
        at = round(chance.uniform(0, 6), 2)
        return stream(per_second=pick([50, 400]), flows=pick([1, 12]), answered=True, moved_to="south", moved_at_s=at)

    return [
        lambda: stream(per_second=pick([1, 10, 100]), cycle=pick([1, 16])),
        lambda: stream(per_second=100, run=3, run_gap_ms=pick([0.05, 2])),
        lambda: stream(per_second=20, watch_one_in=1, dst_port=7009),
        lambda: stream(per_second=pick([10, 100]), least_ttl=1, most_ttl=pick([3, 12, 30]), dst_port=33434),
        lambda: stream(per_second=pick([1, 10]), stray=True, scan=pick([True, False])),
        lambda: stream(per_second=pick([1, 20]), to_router=True, answered=True),
        lambda: stream(per_second=100, fragmented=True) + table("[[path]]", hop=pick(HOPS), torn_share=pick([0.1, 1])),
        moved,
    ]


def hard_faults(chance: Random) -> Faults:
    """These leave little evidence, and are played however thin the traffic is."""
    pick = chance.choice
    probes = f"{pick(SITES)}-{pick(['*', 'e*', 'h*', 'e1', 'h1', 'h2'])}"
    start = round(chance.uniform(0, 5), 2)

    def free_clocks(**keys: object) -> str:
        probe = pick(["ops-*", "south-e*", "ops-h*"])
        return table("[[clock]]", probe=probe, source="none", offset_ms=pick([3, 4000]), drift_ppm=100, **keys)

    return [
        lambda: table(
            "[[tap]]",
            probe=probes,
            doubled=True,
            most_copy_gap_ms=pick([3, 10, 50]),
            copies_lose_hops=pick([True, False, False]),
        ),
        lambda: table("[[tap]]", probe=probes, missed_share=0.15, from_s=start, until_s=start + 2),
        lambda: free_clocks(step_ms=pick([2, -2, 60, -60, 1500, -1500]), step_at_s=start),
        lambda: free_clocks(slew_ppm=pick([83333, -83333]), slew_at_s=int(start)),
        lambda: table("[[stream]]", per_second=20000, flows=200, dst_port=7020, from_s=start, until_s=start + 1),
    ]


def detour(chance: Random) -> str:
    """Some or all hosts take a tunnel or a NAT: always, from some moment on, or for a while."""
    pick = chance.choice
    start = round(chance.uniform(0.5, 7), 2)
    times: list[Keys] = [{}, {"from_s": start}, {"until_s": start}, window(chance)]
    return table(
        "[[path]]",
        src=pick([*SITES, "*"]),
        hop=pick(["egress", "wan"]),
        rewrite=pick(["public_ipsec", "public_ipsec", "public_nat", "ipsec"]),
        host_share=pick([0.1, 0.5, 1, 1]),
        delay_ms=pick([0, 0, 30, 600]),
        **pick(times),
    )


def translation(chance: Random) -> str:
    """A NAT, or a firewall that renumbers TCP, on any hop. Its packets are owed like any others."""
    pick = chance.choice
    src, hop, rewrite = pick([*SITES, "*"]), pick(HOPS), pick(["nat", "nat", "sequence"])
    host_share = pick([0.2, 1, 1])
    times: list[Keys] = [{}, {}, window(chance)]
    return table("[[path]]", src=src, hop=hop, rewrite=rewrite, host_share=host_share, **pick(times))


def routing(chance: Random, has_handoffs: bool, may_leave: bool) -> str:
    """A hub, a standby circuit or a multicast group, with a fault of its own."""
    pick = chance.choice

    def hub() -> str:
        way = table(
            "[[via]]",
            hubs=["south"],
            turn_round=pick([False, False, True]),
            flow_share=pick([1, 1, 0.5]),
            one_way=pick([False, False, True]),
            **sometimes(chance),
        )
        harm: list[Keys] = [{"loss_share": 0.05}, {"loss_share": 1, **window(chance)}, {"delay_ms": 30}]
        hop, leg = pick([("wan", 1), ("wan", 2), ("transit", 1)])
        return way + table("[[path]]", hop=hop, leg=leg, **pick(harm))

    def standby() -> str:
        return table("[[standby]]", between=["north", "ops"], **sometimes(chance))

    def multicast() -> str:
        rules = table("[[stream]]", dst="*", group=1, dst_port=7030, per_second=pick([20, 800]), flows=pick([1, 8]))
        rules += table("[[path]]", dst="ops", multicast_only=True, loss_share=pick([0.05, 1]), **sometimes(chance))
        if may_leave:
            rules += table("[[leave]]", site="south", lingers_s=pick([0, 2]), **window(chance))
        return rules

    return pick([hub, hub, standby, multicast] if has_handoffs else [multicast])()


def mix(
    number: int,
    background: bool = True,
    hard: bool = True,
    detour_share: float = 0,
    route_share: float = 0,
    nat_share: float = 0,
    undeclared_share: float = 0,
) -> str:
    chance = Random(number)
    pick = chance.choice
    edges, handoffs = pick([(2, 2)] * 4 + [(1, 1), (1, 0), (0, 2), (1, 2)])
    one_in, rate = pick([(1, 40), (1, 400), (1, 400), (1, 2000), (16, 40), (16, 400), (16, 4000), (16, 20000)])
    chatter = pick([True, True, False])
    flows = pick([12, 300, 5000])
    traffic = table(
        "[traffic]",
        packets_per_second=rate,
        flows=flows,
        loss_share=pick([0, 0.001, 0.02, 0.1]),
        identical_share=pick([0, 0.02, 0.2]),
        most_repeat_ms=pick([400, 400, 3000]),
        retransmitted_share=pick([0, 0.5]),
        chatter=chatter,
        # A probe lists witnesses up to about this rate, so it must see the packets that sampling passes over.
        unkept_apart=rate == 4000,
    )
    if background and chatter:
        traffic += f"browsing_per_second = {[300, 8000][number % 2]}\nvpn_per_second = {rate / 200}\n"
        traffic += "vpn_declared = false\n" if Random(f"vpn {number}").random() < undeclared_share else ""
    # At 2.5 sampled packets a second, too few follow a step to place it, and steps still give wrong rows.
    faults = path_faults(chance) + tap_faults(chance, may_step=rate > 10 * one_in) + stream_faults(chance)
    probe = f"{pick(SITES)}-{pick(['e1', 'h1', 'h*'])}"
    if rate >= 400 * one_in:
        # Only many packets coming back can show that a last tap leaks.
        start = round(chance.uniform(0, 5), 2)
        faults.append(lambda: table("[[tap]]", probe=probe, missed_share=0.15, from_s=start, until_s=start + 2))
    if one_in == 1:
        # The emulator bends packets to suit what `analyze` will hash, which it cannot foresee for every sliced capture.
        faults.append(lambda: table("[[framing]]", probe=probe, snap_length=pick([96, 128]), sliced=True))
    elif rate >= 4000 and flows >= 300:
        # Here it can: both families' frames come at once, and this length leaves each the same bytes.
        faults.append(lambda: table("[[framing]]", probe=probe, snap_length=96, sliced=True))
    if chatter:
        # Only steady frames that stop can show that a mirror is gone.
        faults.append(lambda: table("[[tap]]", probe=probe, missed_share=1, lldp_gap_s=1, **window(chance)))
    rules = "".join(fault() for fault in chance.sample(faults, 3))
    # Drawn apart, so that a mix is otherwise the same with and without it.
    fate = Random(f"hard {number}")
    if hard and fate.random() < 0.4:
        fourth = fate.choice(hard_faults(fate))()
        # Two sites that slew as one give the captures of a longer path (second_truth_test.cpp).
        rules += "" if "slew_ppm" in fourth and "slew_ppm" in rules else fourth
    way = Random(f"detour {number}")
    if way.random() < detour_share:
        rules += detour(way)
    route = Random(f"route {number}")
    if route.random() < route_share:
        # A leave that no tap reports looks the same as a receiver that is cut off.
        rules += routing(route, handoffs > 0, may_leave="missed_share" not in rules)
    device = Random(f"nat {number}")
    if device.random() < nat_share:
        rules += translation(device)
    if "both_carriers" in rules:
        # Hand-offs that see each other's copies give the captures of a second truth (second_truth_test.cpp).
        rules = re.sub(r'-[*h].?"\nsees_siblings', '-e*"\nsees_siblings', rules)
    if "cycle = " in rules and (not hard or "loss_share" in rules or "loss_share = 0\n" not in traffic):
        # So does a late beat that lands exactly on a lost one.
        rules = rules.replace("delay_ms = 2300", "delay_ms = 2345")
    top = table("", seed=number % 10**8, one_in=one_in, least_decided_share=0).lstrip()
    return top + table("[sites]", edges=edges, handoffs=handoffs) + traffic + rules


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("count", type=int)
    parser.add_argument("--first", type=int, default=0, help="the first mix's number, which seeds it")
    parser.add_argument("--no-background", action="store_true", help="leave out the internet traffic and VPN users")
    parser.add_argument("--three-faults", action="store_true", help="add no fourth, harder fault")
    parser.add_argument(
        "--detours", type=float, default=0, metavar="SHARE", help="give this share of mixes a tunnel or a failover too"
    )
    parser.add_argument(
        "--routes", type=float, default=0, metavar="SHARE", help="give this share a hub, a standby or multicast too"
    )
    parser.add_argument(
        "--nats", type=float, default=0, metavar="SHARE", help="give this share a NAT or a renumbering firewall too"
    )
    parser.add_argument(
        "--undeclared", type=float, default=0, metavar="SHARE", help="in this share, do not declare the VPN users"
    )
    arguments = parser.parse_args()
    shares = arguments.detours, arguments.routes, arguments.nats, arguments.undeclared
    arguments.folder.mkdir(parents=True, exist_ok=True)
    for number in range(arguments.first, arguments.first + arguments.count):
        (arguments.folder / f"{number}.toml").write_text(
            mix(number, not arguments.no_background, not arguments.three_faults, *shares)
        )


if __name__ == "__main__":
    main()
