# K37: One standby with no steady frames makes all loss into its site unknown

State: no fix.

Recorded from the project's own runs and reading, up to 0.5.0. One standby with no steady frames makes all loss into its site unknown. Packets that take an untapped way into a site read as lost.

**Why not.** A packet that is lost, and one that took a standby whose mirror is dead, give every tap the same bytes. An untapped way is such a standby that nobody listed.
Steady frames on the standby, such as BFD, tell them apart.

**Test.** `test_two_truths.py`, "an idle standby".
