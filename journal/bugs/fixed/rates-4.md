# rates-4: a watch that was shed to no sample was reported as `met`

State: fixed.

Found by a model tester. Four watches lost 8.3% in a burst of other traffic, and met a limit of 0.1%.

**Cause.** A watch was halved as often as its direction, however little it cost. A second with no sample of a watch leaves no mark in its sum.

**Fix.** Watched records in the even sample now have a sixteenth of the budget, as watch-only ones do. A watch within both shares keeps every packet.

**Cost.** A probe that sheds has up to a sixteenth less for its other records.

**Test.** `OverBudget.AQuietWatchIsNotShedAlongWithItsDirection`.

**Second fix.** Watches of one direction share a rate, so a quiet one beside a heavy one was still thinned to nothing, and `met`. A second in which watches are thinned now gives each a tally, even with no sample. That second is unknown in the watch's time. A report that finds such seconds widens the watch's loss and delay as for its path's sparsest rate.

**Cost.** A few bytes for each watch in each thinned second of a path. The formats are unchanged, and 0.7.0 passes over such a tally. A quiet watch that is thinned for long has a wide range of availability.

**Rejected.** Counting those seconds as blind would make a watch that is always thinned inconclusive for good, though its samples are fair.

**Test.** `test_a_watch_that_was_thinned_to_no_sample_is_not_reported_as_met`.
