# calm-lateness: with no fault, the reference load can miss the 10 s

State: fixed. A machine that is starved for 8 s can still miss them, as Left says.

Found by timing 288f091f against 0.7.0. In two runs of three the worst time to final was 11.7 and 10.3 s, and a collector took 1,140 MiB. The third took 2.9 s, as 0.7.0 did. No row was wrong.

**Cause.** Lateness that kept itself up. Scouts ran only on a spare thread, so any hitch made them [late](../../late-scouts.md). Then about 300 of a collector's verdicts waited for reviews each second, and those that
were not kept were judged up to three times. That took the spare time which scouts needed.

Four calm runs on a quiet host did not show it. It came in both runs in which 96 busy loops ran for 4 or 8 s, and in the first of those it began before they did, on a busy host.
Those had worst times of 15.5 and 10.7 s, with 9.0 and 8.5 steady cores, and 1,004 and 1,118 MiB.

**Wrong guesses.** We suspected the comparison of clocks and the last guard. All scouting takes 8% of a core on each collector, and judging 90%. We did not bisect, nor run 0.7.0 with busy loops,
so we do not know which change made the loop easier to enter.

**Fix.** Scouts that have waited half a second go ahead of all judging. So does the scouting of seconds that a shard passed over. [The decision](../../late-scouts.md#scouts-go-first) has the figures.

**Left.** With 4 s of busy loops, the worst time fell to 5.5 s. With 8 s, in which frames reached probes 4.6 to 5.4 s late, it was 16.7 to 17.5 s in three runs of earlier forms of the fix,
against 10.7 s in one run without it, whose frames were 3.8 s late. Shards were then over 4 s behind, where scouts no longer go first.

**Why the checks missed it.** They asked that rows be on time while scouts are late, and never that scouts catch up.

**Test.** `LateScouts.CatchUpAfterAFailoverThoughTheStrainLasts`. Without the fix, probes were told of late scouts in 5 to 8 seconds of 20, and with it in none.
