#!/usr/bin/python3 -B
# bug: screens-6, slow
"""An incident's "Flows hit" lists the flows that it hit.

north <-> ops passes the hub south. The hub drops all that passes through it, and later its first carrier loses 30%
both ways.
--control has no hub, and keeps the carrier's fault. """
import time

from rig.browser_demo import CONTROL, length, main, need, wait_for

BASE = """
seconds = 10000
one_in = 1
sites = {count = 4, edges = 0, most_delay_ms = 40, most_report_round_trip_ms = 20}
traffic = {packets_per_second = 300, flows = 60, loss_share = 0, replaced_share = 0}
stream = [{src = "@(north|ops)", dst = "@(north|ops)", per_second = 400, flows = 6}]
"""
BURST = "from_s = 22, until_s = 27, loss_share = 0.3, carrier = 1"
CARRIER = f'{{src = "south", {BURST}}}, {{dst = "south", {BURST}}}'
THROUGH = 'src = "@(north|ops)", dst = "@(north|ops)"'
HUB = f"""via = [{{src = "north", dst = "ops", hubs = ["south"]}}]
path = [{CARRIER}, {{{THROUGH}, leg = 1, {BURST}}}, {{{THROUGH}, leg = 2, {BURST}}},
        {{hop = "transit", from_s = 8, until_s = 12, loss_share = 1}}]"""


def play(rig):
    rig.start(BASE + (f"path = [{CARRIER}]" if CONTROL else HUB))
    rig.final_through(36)

    def listed():
        return [one for one in rig.get("incidents")["incidents"] if one["kind"] in ("loss", "outage")]

    wait_for(lambda: len(listed()) >= 2 - CONTROL, "the API to list the faults", 30)
    facts = {}
    for name, view, lengths in (
        ("Overview", "overview", (10, 86400)),
        ("Incidents", "incidents", (60, 86400, 2592000)),
    ):
        for seconds in lengths:
            rows = rig.open(view, range=seconds, end=rig.zero + 35)["incidents"]
            for incident in listed():
                began = time.strftime("%H:%M:%S to", time.gmtime(incident["start"]))
                row = need(
                    [row for row in rows if began in row["text"] and f"{incident['lost']:,} " in row["text"]],
                    f"{name} lacks {incident['summary']}",
                )[0]
                screen = rig.follow(next(link["href"] for link in row["links"] if link["text"] == "Flows hit"))
                shown = sum(int(flow["cells"]["Samples lost"].replace(",", "")) for flow in screen["flows"])
                worst = incident["flows"][0]["flow"]
                has_worst = any(
                    worst["src"] in flow["text"] and f":{worst['src_port']} " in flow["text"]
                    for flow in screen["flows"]
                )
                said = (
                    f"the list has {shown} of its {incident['lost']} lost samples, and "
                    f"{'has' if has_worst else 'lacks'} its worst flow"
                )
                facts[incident["id"]] = f'"{incident["summary"]}" lists {shown} of {incident["lost"]} lost'
                ending = "" if screen["flows"] else f": \"{screen['text'].rpartition('packets lost ')[2]}\""
                rig.judge(
                    (name, length(seconds), incident["summary"]),
                    has_worst and shown >= 0.9 * incident["lost"],
                    said + ending,
                )
    return "; ".join(facts.values())


main(play, '"Flows hit" without the flows that were hit')
