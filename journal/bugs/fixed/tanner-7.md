# tanner-7: A probe that was cut off before the retirements counts as their witness, and final rows change

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** wrong answer: final rows change. What the fix of [tanner-1](tanner-1.md) leaves, so a regression from that of [cooper-4](cooper-4.md).
- **Promise:** P5, P27, P283. It takes two retired probes, and the loss of the cluster with the folder of the only probe that knew.
- **Shows:** 33 final rows change, and the stream gives them twice.
- **Cause:** `hear_of_retirements` (src/cluster/recovery/floors.cpp) takes any recollection for a witness's, however old. The edge probe's old mark keeps its site from being `markless`.

**Fix.** A witness speaks only for the time until it was cut off, so no word of a probe's proves that nobody was retired later. [Floors now go by segment](../../floors-by-segment.md).
A segment with an end whose probes have all lost their folders could only turn unknown. It stays lost, and gets no rows again. The lane's other segments are judged only if `wan`, or `end_to_end` between two edges, has marks at both ends.

**No fix.** If such a pair was cut off and retired, and every probe that knew is gone, its rows that said `retired` are measured after all. The survivors hold exactly what they hold after [cooper-4](cooper-4.md), whose spools must be measured.
The fault model leaves it out.

**Cost.** A dead edge's `egress` or `ingress` and `end_to_end` are named as lost, where they were unknown.

**Why the checks missed it.** Every test of a retirement left some probe in touch that kept its folder.

**Tests.** `FoldersLostToo.WhatOnlyTheLostFolderKnewToBeFinalIsNotJudgedAgain`, `FoldersLostToo.EdgesCostOnlyTheirOwnSegments` for the opposite case, `TwoTruths.AllProbesThatKeptTheirFoldersLostTheClusterOrWereCutOffAndRetired`, and `tests/finds/restores/probe_cut_off_before_retirements.py`.
