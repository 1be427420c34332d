# ledger4-4: after all streams have ended, time that restarted probes spool reads as no traffic

State: fixed.

A model tester found it, on real processes. It is what was left of [ledger-2](ledger-2.md). Both sites' streams ended, and the probes came back out of reach. `/paths`
had no rows for ten of those seconds and named nothing. Later they had 6,039 packets. No data is lost, and no row is wrong.

**Cause.** When all input has ended, so has every probe's term ([ledger-3](ledger-3.md)). Until a probe is heard again, the collectors have the same input as after a
measurement that is over, so both get the same answer.

**Tried.** Ending a term only with a file. That names the spooled time, and the test below passes. But it also names the time after every finished measurement of streams, for good.
On real processes, `sojourn paths` then exited 1 for a period that ended 2, 5 or 15 s after the last frame, where it exits 0 now. It was undone: a reader
who asks for a little more than the measurement, or for all time, is far more common than this trigger.

**Rejected, not built.** Naming only the time beyond a margin fails for the reader who asks up to the present. Naming only periods that begin after the end would call a
period whole and a part of it incomplete. A probe cannot say at its end whether it will be started again.

**Fix (B70).** Silence is not "no traffic". Past the gaps that close the streams' last seconds, the time is named as `awaited`, as for any probe that is not heard. A reader who gives no `end` is not told, and one who asks for 2 s more is within those gaps. Judging is unchanged.

**Tests.** `Silences.AMeasurementThatIsOverNamesLaterTimeOnlyToAReaderWhoAsksAboutIt`, and the one after it.
