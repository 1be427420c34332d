# tanner-1: After a restore, seconds that a retirement and a lost folder's reports made final are judged again

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** wrong answer: final rows change. A regression, from the fix of [cooper-4](cooper-4.md).
- **Promise:** P5, P27, P283. It takes a retired probe, and the loss of the cluster with the folder of the probe at the other end.
- **Shows:** 32 final rows change, those with 20 sent to 0 sent, and the stream gives them twice. Nothing names that time as lost. It shows at level 2 if no witness of the retirement is heard, and at level 1 always.
- **Cause:** `Atlas::final_beyond_marks` (src/cluster/charter/network_timeline.cpp) drops the floor of a lone probe with no mark, unless `given_up_until` lists another. It takes an unknown list of retirements for an empty one.

**Fix.** A probe with no mark is left out of its lane's floor only if both sites have a probe with a mark, and the charter records that a witness had told of retirements. That needs level 2.

**Cost.** At level 1, [cooper-4](cooper-4.md) is back. Once its version of the file is forgotten, such a probe's time is named as lost, though `wan` has rows.

**Tests.** `Aftermath.ANewFoldersFloorCountsUnlessAWitnessIsHeardAndBothEndsHaveAMark`, `tests/finds/restores/retired_seconds_and_a_lost_folder.py`.
