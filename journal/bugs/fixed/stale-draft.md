# stale-draft: after all streams ended, a second's rows could stay provisional for good

State: fixed.

The simulation found it, in 3 of 500 fresh seeds of `split`, such as 82006211. The second after the last batch had blind rows that waited for every probe, though all had ended.

**Cause.** A reader had that second judged before the streams were known to be all over. It then went back to being idle, so nothing judged it again, but its draft stayed on the board and was served.

**Wrong guess.** That the endings did not reach far enough, since one collector's clock is 3 s off in that mode. The clock only lets the reader ask sooner.

**Fix.** Only the drafts of open seconds are served.

**Test.** `Closing.NoRowWaitsForGoodInTheSecondAfterAllStreamsEnded`.
