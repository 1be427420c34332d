# tanner-7: A probe that was cut off before the retirements counts as their witness, and final rows change

State: open.

A model tester found it, and read the cause in the code.

- **Severity:** wrong answer: final rows change. What the fix of [tanner-1](tanner-1.md) leaves, so a regression from that of [cooper-4](cooper-4.md).
- **Promise:** P5, P27, P283. It takes two retired probes, and the loss of the cluster with the folder of the only probe that knew.
- **Shows:** 33 final rows change, and the stream gives them twice.
- **Cause:** `hear_of_retirements` (src/cluster/recovery/floors.cpp) takes any recollection for a witness's, however old. The edge probe's old mark keeps its site from being `markless`.

**Test.** `tests/finds/tanner/tanner-7.py`.
