# stress-3: a slow disk is not named, and counts as a spare

State: fixed.

A model tester found it on real processes. No row was wrong. [The journal](../../sick-parts.md) has the cause and the fix.

**Test.** `SlowDisk`, and find `stress-3`.
