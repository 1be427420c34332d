#!/usr/bin/python3 -B
# bug: outlets-11
"""P269: `verify` proves a carrier's CSV report whose total is replaced by a `met` one, with no line taken out.

north -> ops is on Blue alone and sound. south -> west goes from Blue to Red and loses 10%, so Blue's total is not
`met`.
--control leaves the report as it is, which must be proved. """

from rig.replayed_cluster import CONTROL, T0, Traffic, main, network


def test(rig):
    sites = {
        "north": {"north-h": "Blue"},
        "ops": {"ops-h": "Blue"},
        "south": {"south-h": "Blue"},
        "west": {"west-h": "Red"},
    }
    rig.start(network(sites) + '[[sla]]\ncarrier = "Blue"\nmax_loss_percent = 1\n')
    traffic = Traffic()
    for tick in range(50 * 120):
        traffic.send(tick / 50, "north-h", "ops-h", "10.1.0.1", "10.2.0.1")
        traffic.send(tick / 50, "south-h", "west-h", "10.3.0.1", "10.4.0.1", lost=tick % 10 == 0)
    rig.play(traffic, 0, 120)
    period = {"start": T0, "end": T0 + 120, "carrier": "Blue"}
    outcome = rig.final_report(**period)["total"]["outcome"]
    true, narrow = (
        rig.raw("report", format="csv", **period, **more)[1].decode().splitlines()
        for more in ({}, {"src_site": "north"})
    )
    narrow = [line.removesuffix(",north").removesuffix(",only_src_site") for line in narrow]
    print(*true, *narrow[1:], sep="\n")
    assert outcome != "met" and len(true) == len(narrow) and ",met," in narrow[-1] + ","
    (rig.folder / "blue.csv").write_text("\n".join(true if CONTROL else true[:-1] + narrow[-1:]) + "\n")
    done = rig.cli("verify", rig.folder / "blue.csv")
    return (
        (done.returncode == 0) != CONTROL,
        f"Blue's total is {outcome}; verify of {'it' if CONTROL else 'one that says met'} exits "
        f"{done.returncode}: {(done.stdout + done.stderr)[:60]!r}",
    )


main(test)
