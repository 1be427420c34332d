# cooper-10: After a restore, spooled seconds take today's carrier, which is blamed for the former one's loss

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** wrong answer.
- **Promise:** P128, P32, and cluster.md#matching (each second goes by the file of its time). It takes a lane whose uplinks are down through an `apply`, and a restore from a backup before it.
- **Shows:** all 15 seconds that were spooled under Blue turn final with their loss on Red, and Red's line is `breached`. No reason or omission shows it.
- **Cause:** `put_in_force` (src/cluster/recovery/floors.cpp) dates today's file back to the backup's end. The batches name the version that they were made under, and the backup has it,
  but only other addresses or keys make a row `settings_differ`. Likely also: the loss wait and circuits.

**Fix.** From level 2 a probe's status gives the first second of its newest file. If that is the only version that was lost, it keeps its date, and the spool is judged by the backup's file.
Otherwise today's file is dated back as before, but until the loss it vouches for no batch that was made with other hand-offs, carriers or circuits. That time is `settings_differ`.

**What stays.** With two lost edits, today's loss wait also counts for those seconds. Rows state it.

**Tests.** `Aftermath.WhatWasSpooledBeforeALostEditIsNotBlamedOnTheNewCarrier`, `tests/finds/restores/spooled_seconds_keep_their_carrier.py`.
