# B61: one run logged 917 of `stream_skipped`

State: closed, since it could not be made to happen.

The project's own run of `kill` on an overloaded host logged it: see [idle figures](../idle-figures.md).

**Cause.** Not known, since the record was not kept. Rows were up to 55 s late in that run, and the judge gave the same word to a stream that was still behind when the run ended.

**Done.** The judge now says of each such row whether the stream had more to come, or had run dry without it. Either still fails the run. No run of `tests/rig/load_with_faults.py` has had a stream skip a row.

**Test.** `test_the_judge_tells_a_stream_that_ended_behind_from_one_that_skipped`. No test shows the bug, so none is expected to fail.

**How it ended.** Neither reading the stream's code nor following it through faults in the simulated world found a way to skip a row ([the journal](../final-figures-that-stay.md)). `ClusterReaders.AStreamGivesEveryRowOnce*` holds that. The likely cause is the judge's word for a stream that was behind, which is not proved.
