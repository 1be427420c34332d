# thin-1: while one collector was frozen, thin sites fell behind without limit

State: fixed.

A model tester found it at 30 Mb/s and 400 ms, with a load that `plan` passes. Seconds stayed unfinished for 37 to 72 s within 90 s.

**Cause.** Reports on a thin link pause for a dial. A frozen machine's kernel accepts it, so each pause ran to its limit, and the probe dialled that collector again after 5 s.
That took a third of the link. The rule that spared a backlog such dials applied only where a probe can hurry, which a thin one cannot.

**Fix.** After a pause for a dial that failed, collectors whose last dial failed rest for 15 times as long, which leaves pauses 6% of the link. No pause begins while over a second of live reports is unsent,
nor for a mere preference while there is a backlog. The rest and the first rule lapse once nothing has been acknowledged for 5 s.

**Cost.** A thin probe takes up to about 40 s, at that round trip, to find a collector that has thawed, as long as its own works.

**Tests.** `UplinkTest.AThinLinkKeepsUpWhileCollectorsThatItPrefersAreFrozen`. `AThinLinkSoonFindsACollectorThatHasThawedOnceItsOwnHangs` guards the lapse.
