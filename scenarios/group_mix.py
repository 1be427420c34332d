#!/usr/bin/env python3
"""Writes scenarios in which a multicast group meets hubs, with one or two faults. mix.py has one or the other."""

import argparse
from pathlib import Path
from random import Random

from mix import Keys, table


def fed_by(via: Keys, hubs: list[str], receivers: str) -> str:
    """What an operator would declare: a group passes only the first hub, and at times none."""
    is_steady = via["flow_share"] == 1 and "from_s" not in via
    feeds = []
    for site in ("north", "ops", "south"):
        is_behind_a_hub = site in str(via["dst"]) and site not in hubs
        feeders = hubs[:1] + ["source"] * (not is_steady) if is_behind_a_hub else ["source"]
        if receivers == "*" or site in receivers:
            feeds.append(f"{site} = {feeders}")
    return f'network = "fed_by = {{ {", ".join(feeds)} }}"\n'


def group_mix(number: int, is_declared: bool = False) -> str:
    chance = Random(number)
    pick = chance.choice

    def spell() -> Keys:
        begin = round(chance.uniform(1, 4), 2)
        return {"from_s": begin, "until_s": round(begin + pick([0.5, 2, 5]), 2)}

    def one_of(*choices: Keys) -> Keys:
        return pick(choices)

    text = f"seed = {number}\nseconds = 10\none_in = {pick([1, 1, 16])}\nleast_decided_share = 0\n"
    text += table("[sites]", count=4, edges=pick([0, 1]), handoffs=pick([1, 2, 2, 3]))
    text += table("[traffic]", packets_per_second=40, flows=30, loss_share=pick([0, 0.02]), identical_share=0)
    via: Keys = {"dst": pick(["ops", "@(ops|south)"])}
    hubs = pick([["north"], ["north"], ["north", "south"]])
    via |= {"turn_round": pick([False, False, True]), "flow_share": pick([1, 1, 0.5])}
    via |= one_of({}, {}, {"from_s": 3.5}, spell())
    text += table("[[via]]", src="east", hubs=hubs, **via)
    receivers = pick(["*", "ops", "@(ops|south)", "@(north|ops)"])
    text += table("[[stream]]", src="east", dst=receivers, group=1, per_second=pick([10, 100]), flows=pick([1, 4]))
    hop, leg = pick([("wan", 1), ("wan", 2), ("transit", 1)])
    text += table(
        "[[path]]", src="east", hop=hop, leg=leg, **one_of({"loss_share": 0.05}, {"loss_share": 1, **spell()})
    )
    if chance.random() < 0.6:
        probe = pick(["north-h1", "north-h*", "south-h1", "east-h*", "ops-h*"])
        text += table("[[tap]]", probe=probe, missed_share=pick([1, 1, 0.05]), declared=pick([True, False]), **spell())
    return fed_by(via, hubs, receivers) + text if is_declared else text


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("count", type=int)
    parser.add_argument("--first", type=int, default=0, help="the first mix's number, which seeds it")
    parser.add_argument("--fed-by", action="store_true", help="declare from where each receiver takes the group")
    arguments = parser.parse_args()
    arguments.folder.mkdir(parents=True, exist_ok=True)
    for number in range(arguments.first, arguments.first + arguments.count):
        (arguments.folder / f"{number}.toml").write_text(group_mix(number, arguments.fed_by))


if __name__ == "__main__":
    main()
