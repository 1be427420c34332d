# K86: The test of mixes ran only 20 on two cores

State: fixed.

Recorded from the project's own runs and reading, up to 0.5.0.

It ran 10 mixes a core, so what it checked depended on the machine. It now runs the first 320 everywhere, with three faults as before and again in full.
The mixes that `scenarios/failing-mixes.txt` lists are bugs of their own, and `tests/known/mixes` has known failing seeds.

**Test.** `test_no_mix_fails_but_those_that_are_known_to`.
