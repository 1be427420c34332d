# record6-2: a rolled-up minute whose deliveries all took a window's carrier was judged wrongly

State: fixed.

A model tester found all three, on real processes.

**The regression.** It came from the second fix in [fresh12-2](fresh12-2.md). A path moved to Red in Red's window, lost 25% there, and was down for 2 s of each minute. Once seconds had expired, its line was `breached`.

**Cause.** Any outage kept such a minute whole, with the loss of the seconds that named Red.

**Fix.** It stays only if it was down for longer than it was up. Otherwise it is left out, as before that fix.

**First try.** Its loss was called unknown. But the sum then had no time down, so nobody asked which way the path had taken. All ten minutes on Red counted as unknown, and the line was `inconclusive`.

**Cost.** Once seconds have expired, another carrier's outage goes with such a minute if it took under half of it.

**Left.** A minute is read again from its seconds only if its timeline has an outage. A flow has no timeline, and two tries a minute make no outage.
So two strays a minute by Red take such an outage on Blue out of a rolled-up report, and a watch's line or a thin path's is `met`.

**No fix tried for those.** Any second that lost all of its samples could mark the minute. But a thin flow that really is on Red has such seconds too, and they name no way. Its loss in Red's own window would then count.

**Tests.** `Exclusions.ABriefOutageBringsBackNoneOfTheirCarriersLossOnceSecondsHaveExpired`. What is left: `test_record6_2_strays_by_a_windows_carrier_take_no_outage_of_a_watch`, `test_record6_2_nor_one_with_two_tries_a_minute`.

**How it ended.** [A window now takes a path whole, not at all, or in doubt](../../windows-in-doubt.md), and the votes are gone. The store no longer looks at where packets arrived, and a watch is placed by its own deliveries: `Exclusions.GoByWherePacketsLeftAndSoTakeTheSameAtEveryAge`.
