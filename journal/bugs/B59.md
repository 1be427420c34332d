# B59: Two named cases fall short at 16 sites

State: open.

The project's own sweep found it. `repeats-in-a-queue` and `retransmissions` were run again with two seeds each, at 40,000 packets a second and 1 in 16. No row is wrong, and 99.986% of the owed losses are found.
But 4 of the 3,840 paths each hide one loss, which is over 1% of theirs. The cause was not traced, and the other 72 cases were not run again.

**Test.** `tests/known/test_many_sites.py`.
