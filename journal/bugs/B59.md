# B59: Two named cases fall short at 16 sites

State: open.

The project's own sweep found it. `repeats-in-a-queue` and `retransmissions` were run again with two seeds each, at 40,000 packets a second and 1 in 16. No row is wrong, and 99.986% of the owed losses are found.
But 4 of the 3,840 paths each hide one loss, which is over 1% of theirs. The other 72 cases were not run again.

**Likely cause.** On the one short path that we printed, two lost packets have a retransmission whose delay is at the very bottom of the path's range. An arrival outside the range of its neighbours' delays may be the first twin's, so neither is decided.
Only a margin on that range would mend it, and would give false loss when the first twin is that late. It was not built.

**Test.** `tests/known/test_many_sites.py`.
