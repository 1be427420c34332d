# carter-8: with six collectors, a carrier's total that one calls final is provisional on another

State: fixed.

A model tester's record of clients found it.

- **Severity:** low: a final state is taken back for under a second, in plain use. In the record, `verify` then said that a true report's total does "not match the sums", since its evidence came from another collector.
- **Promise:** P28, P5, P275. It is a variation of [witness-11](witness-11.md).
- **Shows:** nothing fails. Once a collector calls Blue's total for a second final, the others are asked at once. About 90 of 144 answers are `provisional`. One collector that is asked throughout never goes back.
- **Cause:** `Job::ask_for_status` (src/reports/sla/report_job.cpp) takes the total's state from the status's `oldest_unfinished`. `Overview::status` (src/cluster/overview.cpp) builds that from the other collectors' digests, which are up to 500 ms old, while rows go by the newest heads.

**Why it stays.** No fix was built. Going by the replicas' fresh answers alone would miss the open seconds that only a leader knows of, such as those that are to get blind rows, and could call a total final too soon. Waiting for the next digests would slow every provisional report, and still fail when one is late.

**Test.** `tests/finds/reports/final_total_on_six_collectors.py`.

**How it ended.** A report whose period has ended, and has no holdup, asks for the status again for up to 750 ms before it says provisional. The script passes, as does `ReportFinality.ATotalWaitsForTheOtherCollectorsNextWord`. A digest that is later than that still gives the fault, and such a provisional report takes that much longer.

**The rest.** The status now says since when all its words from other collectors date, and a total waits for newer ones ([the journal](../../final-figures-that-stay.md)). After 3 s the report names the doubt. The tests are `ReportFinality.NorDoesAWordThatIsLate*`, `ATotalSaysThatItsStateIsNotKnown*` and `ClusterReaders.ATotalThat*`.
