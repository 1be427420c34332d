# rates-4: a watch that was shed to no sample was reported as `met`

State: partly fixed.

Found by a model tester. Four watches lost 8.3% in a burst of other traffic, and met a limit of 0.1%.

**Cause.** A watch was halved as often as its direction, however little it cost. A second with no sample of a watch leaves no mark in its sum.

**Fix.** Watched records in the even sample now have a sixteenth of the budget, as watch-only ones do. A watch within both shares keeps every packet.

**Cost.** A probe that sheds has up to a sixteenth less for its other records.

**Test.** `OverBudget.AQuietWatchIsNotShedAlongWithItsDirection`.

**Still open.** Watches of one direction share a rate. A quiet one beside a heavy one, or at overload steps 7 to 12, can still be thinned to nothing, and its report does not allow for those seconds.
