#!/usr/bin/python3 -B
# bug: screens-2, slow
"""What an answer lacks makes only the lanes and times that it names "not known".

The spokes east and west never talk to each other, and the probes of both stay healthy. south-h1 is killed at second 14.
Before that, south sent east three packets, with idle seconds between. --control kills nothing.
"""
import signal

from rig.browser_demo import CONTROL, LENGTHS, length, main, need

FAULT, END = 14, 26
SCENARIO = """
seconds = 10000
one_in = 1
sites = {count = 3, edges = 0, most_delay_ms = 40, most_report_round_trip_ms = 20}
spokes = [{count = 2, hubs = 3, edges = 0, handoffs = 1, weight = 0.00001}]
traffic = {packets_per_second = 300, flows = 120, loss_share = 0}
stream = [{src = "south", dst = "east", per_second = 0.3, until_s = 10}]
"""


def play(rig):
    rig.start(SCENARIO)
    rig.final_through(FAULT - 3)
    rig.until(FAULT)
    if not CONTROL:
        rig.signal("south-h1", signal.SIGKILL)
    rig.until(END + 6)
    end = rig.zero + END
    idle = rig.get("paths", src_site="east", dst_site="west", start=rig.zero, end=end)
    need(not idle["rows"] and not idle["omissions"], "the API does not say that east -> west was idle")
    named = [
        lane for one in rig.get("matrix", start=end - 10, end=end)["omissions"] for lane in one["lanes"] or ["any"]
    ]

    for seconds in LENGTHS:
        for held in (end, None):
            about = length(seconds) + ("" if held else ", live")
            for segment in ("wan", "end_to_end"):
                rig.open("overview", segment=segment, range=seconds, end=held)
                said = rig.point("east", "west")["text"]
                rig.judge(
                    ("Overview", segment, about), "no samples" in said or (not held and "not final" in said), said
                )
        view = dict(src_site="east", dst_site="west", range=seconds, end=end)
        said = next(one["text"] for one in rig.open("path", **view)["empty"] if one["stage"] == "WAN")
        rig.judge(("path's route", length(seconds)), "no samples" in said, said)
        said = rig.open("flows", **view)["text"].rpartition("packets lost")[2]
        rig.judge(("Flows", length(seconds)), "No sampled packet" in said, said)

    # Idle seconds before the death are final, and no omission has them in its `times`.
    thin = dict(src_site="south", dst_site="east")
    early = rig.get("flows", **thin, segment="wan", start=rig.zero + 1, end=rig.zero + FAULT - 3)
    need(early["rows"] and not early["omissions"], "the API has no whole answer for the time before the fault")
    busy = {row["time"] for row in early["rows"]}
    flow = {name: value for name, value in early["rows"][0]["flow"].items() if name != "dscp"}
    for seconds in (30, 60, 300):
        for name, view, more in (("path's chart", "path", {}), ("flow's chart", "flow", flow)):
            strips = need(rig.open(view, **thin, **more, range=seconds, end=end)["strips"], "no strip under the charts")
            states = [state for state, count in strips[-1] for _ in range(count)]
            idle = [states[at - (end - seconds)] for at in range(rig.zero + 1, rig.zero + FAULT - 3) if at not in busy]
            rig.judge(
                (name, length(seconds)),
                set(idle) == {"none"},
                f"{len(idle)} idle, final seconds before the fault are drawn as {set(idle)}",
            )
    return f"the matrix's omissions name {named or 'no lane'}"


main(play, '"not known" where the API says that nothing was sampled')
