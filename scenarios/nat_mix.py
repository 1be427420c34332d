#!/usr/bin/env python3
"""Writes scenario files that combine a NAT with thinning, one-way traffic and an outage. Run them as mix.py's.

With --no-nat it writes the same files without the NAT, which shows how much of each outage can be found at all.
"""

import argparse
from pathlib import Path
from random import Random

from mix import SITES, Keys, table, window


def nat_mix(number: int, has_nat: bool) -> str:
    chance = Random(number)
    pick = chance.choice
    one_in, rate = pick([("auto", 400), ("auto", 2000), ("auto", 2000), (16, 400), (16, 8000)])
    text = table("", seed=number % 10**8, one_in=one_in, least_decided_share=0).lstrip()
    text += table("[sites]", edges=1, handoffs=2, link_mbps=pick([20, 50, 200]))
    text += table(
        "[traffic]",
        packets_per_second=rate,
        flows=pick([3, 12, 300, 2000]),
        loss_share=pick([0, 0.001, 0.02]),
        identical_share=pick([0, 0, 0.02]),
        one_way=pick([False, False, True]),
    )
    places: list[Keys] = [{"hop": "egress"}, {"hop": "wan"}, {"hop": "ingress"}]
    if chance.random() < 0.4:
        text += table("[[via]]", hubs=["south"], turn_round=pick([False, False, True]))
        places += [{"hop": "transit"}, {"hop": "transit"}, {"hop": "wan", "leg": 2}]
    if chance.random() < 0.3:
        # A surge makes probes shed, and a scan makes them thin a whole direction.
        start = round(chance.uniform(0, 6), 2)
        flood: Keys = pick([{"flows": 1}, {"flows": 200}, {"scan": True}])
        text += table("[[stream]]", per_second=15000, dst_port=7020, from_s=start, until_s=start + 1.5, **flood)
    text += table("[[path]]", src=pick(["north", "*"]), loss_share=1, **pick(places), **window(chance))
    nat = table("[[path]]", src=pick([*SITES[:2], "*"]), rewrite="nat", host_share=pick([0.2, 1, 1]), **pick(places))
    return text + nat * has_nat


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("count", type=int)
    parser.add_argument("--no-nat", action="store_true")
    parser.add_argument("--first", type=int, default=0, help="the first mix's number, which seeds it")
    arguments = parser.parse_args()
    arguments.folder.mkdir(parents=True, exist_ok=True)
    for number in range(arguments.first, arguments.first + arguments.count):
        (arguments.folder / f"{number}.toml").write_text(nat_mix(number, not arguments.no_nat))


if __name__ == "__main__":
    main()
