# field-4: Coarse stamps in a pcap file put variation far outside its bound

State: open.

Found by a model tester. Ticks of 15.625 ms gave 15,666 ± 4,646 µs for a true 300.

**Cause.** Only a unit that pcapng declares was allowed for.

**Fix.** `StampGrain` takes the least step between stamps for a tick once frames share stamps in runs of several lengths. A common divisor was considered, but evenly paced traffic has one too.
The script holds with ticks of 15.625 ms and of 1 ms.

**Open.** With ticks of a whole second (`--tick-ms 1000`), 7 of 30 rows are still outside their bound of 1 s, by up to 1.5%. Not traced.

**Test.** `FileSealing.AllowsForTheTicksOfACoarseClock`.
