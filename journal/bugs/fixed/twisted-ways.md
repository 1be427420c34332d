# While a source's tap is blind, another receiver's copy is delivered in its place

State: fixed.

Found by `tests/system/random_ways.py 60000 60` with each `--twist`. None had false loss.
With a blind tap 8 of the 60 networks had a wrong row or warning, with a low TTL 2, and with GRE or 1 in 16 one each, which is seed 60017 in all four.

**Cause.** A packet that arrived was followed whole if no hand-off on its way saw it leave. So another circuit got the delivery, and the network file was accused.

**Fix.** `own_copy_left_unseen` leaves it out of `wan` if the hand-offs that feed its arrival were blind.

**Test.** `test_nor_has_one_with_a_twist`, seed 60050.

**The other seeds.** A hub's blind exit (60026) and healthy taps that were said to miss packets (60017 and 60034) went with [the old guesses](../../own-branch.md). 60018 is [an idle circuit's sign](prune-beside-an-idle-circuit.md).
