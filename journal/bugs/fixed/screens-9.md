# screens-9: a traceroute makes a healthy probe "blind", so the path has no figure and its report is `inconclusive`

State: fixed.

A model tester found it, and read the cause in the code.

Plain use. P47, P132, and the coverage in P126. **This one is in the collector too.**
- **Trigger.** A host at the source runs one traceroute of 12 packets, or keeps tracing at 2 packets a second, as mtr does. The path has 1,500 packets/s and no loss.
- **Expected.** 0%, with 7 or 20 packets unknown. No blind seconds, coverage of 99.9%, and `met`.
- **Got.** Each second with a `ttl_expired` sample counts in `blind_seconds`. The matrix says "not known (0 of 23,513 samples; 7 unknown)", and so does the whole network's Loss tile.
  A search in Flows says "north-h1 was blind for some of this time". An unrelated flow's page says "Partly unknown: ttl expired". The SLA report for those 15 s
  has 21,468 of 21,488 delivered, yet coverage of 26.6% (0% in another run), and is `inconclusive`.
- **How far it goes.** This was at 1 in 1. At a lower rate fewer seconds are hit. By the code, the matrix needs 0.3% of the period's seconds, and the report 5%. An outage during a trace was still counted.
- **Cause.** `src/match/fate/loss/expired.cpp:109` names the sending probe. `src/results/labels.cpp:49` and `data/absence.ts:21` take any reason that names `from`, but for
  `identical_packets`, for blindness. `src/api/views.cpp:144` and `src/reports/sla/report_line.cpp:44` build on that.
- **Rule.** A probe is blind only if it may have missed packets. A packet that it counted, whose fate is unknown, costs one packet of coverage and not a second.
- **Elsewhere.** `src/api/unseen.cpp:28`, and any other reason about a packet that names `from`.

**Fix.** A row names its own `from` only for what may have gone uncounted. `ttl_expired` and `inconclusive`, where they concern one counted packet, name the probes that did not see it arrive.

**Rejected.** Changing which reasons count as blind. That is decided when seconds are read, so final sums would have changed.

**Left.** Seconds that are already final keep their blind time.

**Test.** `test_a_traceroute_blinds_no_probe`, and the script screens-9.
