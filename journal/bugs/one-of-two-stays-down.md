# one-of-two-stays-down: after two collectors were down together, the one that stays down holds up some seconds

State: open. It came with [a second failure](../a-second-failure.md), and costs time but no answer. A model found it by reading, and the rig then showed it.

**Shows.** Of five collectors, c2 and c4 crash. c2 is back after 8 s, and c4 stays down. A probe then restarts. After 160 s, 28 of the 160 rows around its restart are still provisional.
The status finds 8 shards short of a copy, and says "too few are left to go on" with four of five up. With `replace_one_of_two_down` taken out, the test passes.

**Cause.** After 3 s a newcomer takes c2's place. It is not intact until it has caught up with c4, and c2's return does not help, since c2 is no longer a replica.
A gap counts only once two intact replicas have been heard. And c4 is never replaced for being absent, since that needs both others to be settled.

**Remedy.** Start c4, or remove it.

**A fix, not built.** What was acknowledged before the move is on the survivor or on c2, so catching up with those two is enough. c2 would have to say that its copy is whole and one move old,
and the newcomer would have to know that it has lost nothing since it joined. Neither is known today. Replacing c4 unasked is no fix: if c2 came back with an empty disk, c4 has the only copies.

**Tests.** `OneOfTwoStaysDown.DISABLED_AGapCountsWithNoOrder`, and `AGapCountsOnceItIsRemoved` for the remedy.
