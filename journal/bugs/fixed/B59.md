# B59: Two named cases fall short at 16 sites

State: fixed.

The project's own sweep found it. `repeats-in-a-queue` and `retransmissions` were run again with two seeds each, at 40,000 packets a second and 1 in 16. No row is wrong, and 99.986% of the owed losses are found.
But 4 of the 3,840 paths each hide one loss, which is over 1% of theirs. The other 72 cases were not run again.

**Likely cause.** On the one short path that we printed, two lost packets have a retransmission whose delay is at the very bottom of the path's range. An arrival outside the range of its neighbours' delays may be the first twin's, so neither is decided.
Only a margin on that range would mend it, and would give false loss when the first twin is that late. It was not built.

**Since the rules for copies changed.** On the same captures of seed 1, the short path has 85 lost and 5 unknown, where d6d16959 has 76 and 13. The checker owes 6,165 losses before and after, and all are now found. We did not trace which change did it.

| Both cases, seeds 1 to 3, 5,760 paths | Paths that hide a loss | Wrong rows |
|---|---|---|
| d6d16959 | 1, at seed 1 | `false_duplicates` 10 times, at seed 3 |
| With ordinals, at first | 1, at seed 2 | One row with an untrue `inconclusive`, at seed 2 |

**Seed 2.** The taps' counts seemed to lack no packet around one lost sample, so [the rule of ordinals](../../ordinals.md) called it `inconclusive`. The lacks of the milestones around it were 217, 218, 218 and 220, and then 219: packets overtook each other there.
One milestone on each side now decides only if no lack falls anywhere in the window. All 6,357 owed losses are found.

**Tests.** `tests/system/test_sixteen_sites.py` has both seeds.
