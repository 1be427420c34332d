# carter-4: beside a dead edge probe, `incidents --segment wan` gives overdue time as no trouble

State: fixed.

A model tester read the cause in the code, and showed it on a cluster.

- **Severity:** medium to low: an outage is missing from an answer that says it is whole. It takes a dead edge probe, which may last for hours, and one other fault.
- **Promise:** P279, P129, and docs/incidents.md: "Time whose rows are overdue is named in `unavailable`, and the command then fails". It is a variation of [witness-6](witness-6.md).
- **Shows:** north's edge probe is dead. Then etcd is away, and north's circuit fails for 5 s. 14 s after the period's end, `incidents --segment wan --site north` lists nothing, warns of nothing and exits 0. With the edge probe alive it names the time and exits 1.
- **Cause:** `spares_wan` (src/reports/incidents/incident_finder.cpp) concludes that `wan` is final if the lane's oldest open second waits only for edges, and the two ends' hand-offs have reported since. That hides whatever else holds up the lane: etcd, too few disks, a hub's probe, or a hand-off's backlog. `is_cut_short` trusts it too, for `ongoing`.

**Fix.** The collector that leads the lane records the fact. If no second of `wan` or its legs is overdue, the holdup's `why` is "records are late, though wan is up to date". Only such a holdup is passed over.

**Failed attempt.** The first fix gave `wan`'s own cause as `why`, and took it that `wan` never waits for an edge behind a hand-off. Its test showed otherwise: a missing packet waits for the far site's edge. So one dead edge was enough to hide an outage.

**Cost.** The time that is named begins when the edge died. While a collector of 0.7.0 leads the lane, it is named even if `wan` is final.

**Test.** `BesideADeadEdge.*`, `Routes.CallNoIncidentOverWhileTheSecondsAfterItAreNotFinal`, and the script carter-4.
