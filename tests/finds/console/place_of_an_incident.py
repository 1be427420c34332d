#!/usr/bin/python3 -B
# bug: screens-3, slow
"""An incident's label names the place that the API's summary names, and claims no direction or path that was not hit.

north <-> ops passes the hub south. Five faults follow each other. --control puts each on one direct path instead.
"""
import re
import signal
import time

from rig.browser_demo import CONTROL, length, main, need, wait_for

BASE = """
seconds = 10000
one_in = 1
sites = {count = 5, edges = 0, most_delay_ms = 40, most_report_round_trip_ms = 20}
traffic = {packets_per_second = 200, flows = 160, loss_share = 0}
via = [{src = "north", dst = "ops", hubs = ["south"]}]
stream = [{per_second = 200, flows = 20}, {src = "@(east|west)", dst = "@(east|west)", per_second = 200, flows = 20}]
"""
# From which second, the rule, what it is, the sites that the label must name, and what it must not say.
FAULTS = [
    (
        8,
        'src = "north", dst = "ops", leg = 2, carrier = 1',
        "the leg south -> ops",
        ["south", "ops"],
        "to and from|both ways",
    ),
    (20, 'src = "north", dst = "ops", hop = "transit"', "one way through south", ["south"], "to and from|both ways"),
    (
        32,
        'src = "@(north|south)", dst = "ops", carrier = 2',
        "the leg south -> ops, with south's own traffic",
        ["south", "ops"],
        "to and from|both ways",
    ),
    (
        44,
        'src = "@(east|west)", dst = "@(east|west)", carrier = 1',
        "both ways between east and west, with no hub",
        ["east", "west"],
        "$^",
    ),
    (58, 'src = "north", dst = "ops", leg = 2', "north -> ops, with south-h1 dead", ["ops"], "to and from|both ways"),
]
if CONTROL:
    FAULTS = [
        (
            at,
            f'src = "{src}", dst = "{dst}", carrier = {carrier}',
            f"{src} -> {dst}",
            [src, dst],
            "to and from|both ways",
        )
        for at, src, dst, carrier in (
            (8, "east", "west", 1),
            (20, "west", "east", 1),
            (32, "east", "west", 2),
            (44, "west", "east", 2),
        )
    ]


def play(rig):
    rules = ", ".join(f"{{{rule}, from_s = {at}, until_s = {at + 4}, loss_share = 0.3}}" for at, rule, *_ in FAULTS)
    rig.start(f"{BASE}path = [{rules}]")
    rig.until(54)
    if not CONTROL:
        rig.signal("south-h1", signal.SIGKILL)
    rig.until(FAULTS[-1][0] + 12)

    def found():
        listed = [one for one in rig.get("incidents", flows=0)["incidents"] if one["kind"] == "loss"]
        each = [next((one for one in listed if abs(one["start"] - rig.zero - at) <= 2), None) for at, *_ in FAULTS]
        return all(each) and each

    incidents = wait_for(found, "the API to list each fault", 45)
    for name, view, lengths in (
        ("Overview", "overview", (10, 86400)),
        ("Incidents", "incidents", (60, 3600, 86400, 2592000)),
    ):
        for seconds in lengths:
            for (at, _, what, sites, untrue), incident in zip(FAULTS, incidents):
                rows = rig.open(view, range=seconds, end=rig.zero + at + 7)["incidents"]
                began = time.strftime("%H:%M:%S to", time.gmtime(incident["start"]))
                label = need(
                    [row["cells"]["Incident"] for row in rows if began in row["text"]], f"{name} does not list {what}"
                )[0]
                paths = len({(path["src_site"], path["dst_site"]) for path in incident["paths"]})
                counted = re.search(r"(\d+) paths", label)
                faults = [f"does not name {site}" for site in sites if site not in label]
                faults += [f'says "{said}"' for said in re.findall(untrue, label)]
                faults += [f"counts {counted[1]} paths of {paths}"] if counted and int(counted[1]) != paths else []
                rig.judge(
                    (name, length(seconds), what),
                    not faults,
                    f'"{label}" {", ".join(faults)}; the API: "{incident["summary"]}"',
                )
    return f"{len(incidents)} incidents"


main(play, "an incident with a wrong place or none")
