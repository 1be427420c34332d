#!/usr/bin/python3 -B
# bug: sums-12, slow
"""P269, P272: once minutes have expired, a carrier's outage minutes fall to 0, and `verify` refuses its sound report.

north has Blue, and ops has Blue and Red. north -> ops is dead on Blue for 2 minutes. Ten minutes later it arrives by
Red for 5 s. Blue's report on that whole hour is made and proved. The seconds and minutes then expire, and the hours
stay. --control never arrives by Red.
"""

import json
import time

from rig.quick_expiry import MINUTES, SECONDS, cap, fill_the_page, has_expired, size_of
from rig.replayed_cluster import CONTROL, T0, Traffic, main, network, wait_for


def text(retention=""):
    sites = {"north": {"north-blue": "Blue"}, "ops": {"ops-blue": "Blue", "ops-red": "Red"}}
    return network(sites, retention) + '[[sla]]\ncarrier = "Blue"\nmax_loss_percent = 1\n'


def test(rig):
    rig.start(text())
    traffic = Traffic()
    for tick in range(5 * 3660):
        at = tick / 5
        far = "ops-red" if 900 <= at < 905 and not CONTROL else "ops-blue"
        traffic.send(at, "north-blue", far, "10.1.0.1", "10.2.0.1", lost=180 <= at < 300)
        # The least cap is 1 MiB, so the minutes must take more.
        for part in range(6):
            port = 1024 + (6 * tick + part) * 7919 % 60000
            traffic.send(
                at + part / 30,
                "ops-blue",
                "north-blue",
                f"10.2.0.{1 + port % 200}",
                "10.1.0.1",
                port=port,
                delay=0.02 + port / 1e8,
            )
    rig.play(traffic, 0, 3660)
    period = {"start": T0, "end": T0 + 3600, "carrier": "Blue"}
    before = rig.final_report(**period)
    assert (before["total"]["state"], before["outage_minutes"]) == ("final", 2), before
    file = rig.folder / "blue.json"
    file.write_text(json.dumps(before))
    first = rig.cli("verify", file)
    assert first.returncode == 0, first

    rig.apply(text(SECONDS))
    fill_the_page(rig, "north-blue", "ops-blue", 960, 3700)
    # Hours are otherwise made only after 16,384 blocks.
    rig.apply(text(MINUTES + cap(size_of(rig) - size_of(rig, "minutes_*") // 10)))
    wait_for(lambda: size_of(rig, "hours_*"))
    rig.apply(text(MINUTES))
    wait_for(lambda: has_expired(rig, 180, 60))
    time.sleep(4)
    assert not has_expired(rig, 0, 3600)

    second = rig.cli("verify", file)
    after = rig.get("report", network_version=1, **period)
    print(second.stdout + second.stderr)
    print("total:", before["total"]["outcome"], "and then", after["total"]["outcome"], after["unavailable"])
    return second.returncode != 0 or second.stdout != first.stdout, (
        f"Blue had {before['outage_minutes']} outage minutes; with only hours left it has {after['outage_minutes']}, "
        f"and verify of the first report exits {second.returncode}"
    )


main(test)
