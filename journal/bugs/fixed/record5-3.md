# record5-3: with a site's edge probe retired, an outage of its uplink read as no traffic

State: fixed.

A model tester found it, on real processes. While the hand-off probe spooled, `wan` had no rows and `unavailable` was empty. The rows came right once the spool was in.

**Cause.** A second whose sender is late is named unless it has a provisional row. A row of any segment but `ingress` counted, and the retired edge has blind ones for `egress` and `end_to_end`.
[record5-2](record5-2.md) was the same mistake in another place.

**Fix.** The second is named while a segment that was asked for has no row.

**Cost.** In an answer with all segments, a late probe's seconds are named though they have its waiting rows, if another segment is idle.

**Test.** `Silences.NorDoesARetiredEdgesBlindRowStandForItsLateHandOff`.
