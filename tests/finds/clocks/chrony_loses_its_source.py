#!/usr/bin/python3 -B
# bug: assayer-5, slow
"""b's GNSS receiver loses its fix at 5 s, under a chronyd with default settings. The crystal then wanders by 4 ppm,
within the default `holdover_drift_ppm` of 5. --control: chronyd is stopped as the fix is lost."""
from rig.chrony import Chrony
from rig.branching_journeys import CONTROL, Net, main


def case():
    n = Net({"a": [], "b": []}, "a-red b-red", sources={"b-red": "none"}, seconds=80)
    chrony = Chrony(n, "b-red")
    n.both_ways("a-red b-red", 30)
    n.error["b-red"] = lambda t: 4e-6 * max(0, t - 5)
    chrony.wait_until_settled()
    n.start()
    n.until(5)
    chrony.has_fix = False
    if CONTROL:
        chrony.process.terminate()
    n.until(n.seconds + 1)
    rows = [row for row in n.final_rows() if row["segment"] == "wan" and row["delay_us"] and row["time"] >= n.t0]
    assert len(rows) > 80
    n.show(rows)
    wrong = n.wrong(rows)
    unflagged = [(round(by), row["delay_us"]["error_bound"]) for row, _, by in wrong if not row["delay_us"]["degraded"]]
    return wrong, (
        f"{len(wrong)} of {len(rows)} final rows are outside their bound; the worst that is not degraded has "
        f"(error, bound) = {max(unflagged, default=None)} µs"
    )


main(case)
