# surveyor-7: senders of one group that take different carriers give false loss

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. False loss with no fault. 0.7.0 does the same.
- **Promise:** P1, P49. Plain use of multicast that is balanced by sender.
- **Shows:** three hosts of one site send to a group. Two receivers have the first over Red and the second over Blue, and the third over one each. Nothing is dropped, but `wan` has 4,048 lost: each receiver loses the other's copies. That holds even where every hand-off sees PIM joins that name its own senders. With two senders, Red's packets count as Blue's instead.
- **Cause:** a receiver's way is kept by group and source site (`channel_tag`, `takers_among` in src/match/ways/group_ways.cpp), and not by sender. So both hand-offs are owed every sender's packets.

**Test.** `tests/finds/multicast/senders_take_different_carriers.py`, also with `--joins`.

**Fix.** A receiver's tap lists each sender among its channels, from level 2 on. A hand-off that has only other senders is not owed this one's copies.

**Rejected.** The window's arrivals would do with no fault, but not in an outage.

**Cost.** One more entry for each sender, which takes turns with the channels.

**Second fix.** Where a tap lists no senders, a missing copy with a rival is a repeat, by [the rule of owed copies](../../owed-copies.md). The test is in `test_owed_copies.py`.
