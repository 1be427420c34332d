# cooper-10: After a restore, spooled seconds take today's carrier, which is blamed for the former one's loss

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Severity:** wrong answer.
- **Promise:** P128, P32, and cluster.md#matching (each second goes by the file of its time). It takes a lane whose uplinks are down through an `apply`, and a restore from a backup before it.
- **Shows:** all 15 seconds that were spooled under Blue turn final with their loss on Red, and Red's line is `breached`. No reason or omission shows it.
- **Cause:** `put_in_force` (src/cluster/recovery/floors.cpp) dates today's file back to the backup's end. The batches name the version that they were made under, and the backup has it,
  but only other addresses or keys make a row `settings_differ`. Likely also: the loss wait and circuits.

**Test.** `tests/finds/cooper/cooper-10.py`.
