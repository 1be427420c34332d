# plumb-8: a watch with torn datagrams is shed more than other flows

State: fixed.

Found by a model tester. The watch had 2 samples, where 0.7.0 kept 26 to 29.

**Cause.** The fix of [rates-5](rates-5.md) charges the notes of torn datagrams to the watches' sixteenth of the budget.

**Fix.** The watches' sixteenth is for their records. Notes come on top, up to a quarter in all. The watch now has 69 samples at 1 in 16, where other flows are at 1 in 128.

**Cost.** While watched datagrams are torn, a probe that sheds has less for its other records.

**Test.** `tests/finds/sampling/watch_with_torn_datagrams.py`.
