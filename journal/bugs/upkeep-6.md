# upkeep-6: declaring a group turned its unmeasured past into no traffic

State: fixed.

A model tester found it, on real processes of 0.7.0. The omission went away with the `apply`.

**Cause.** Only the newest file was read.

**Fix.** Answers name the seconds in which the file in force lacked the group. A report warns of multicast if groups were declared after its period began.

**Test.** `Routes.NameTheTimeBeforeAGroupWasDeclared`.

**Left.** A report's warning of a group that was never declared still rests on what the probes see now. `test_upkeep_6_*`, in `tests/known/test_readers_left.py`, is expected to fail.
