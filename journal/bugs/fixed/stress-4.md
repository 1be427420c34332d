# stress-4: a probe whose large packets are dropped passes for healthy

State: fixed.

A model tester found it on real processes. No row was wrong. [The journal](../../sick-parts.md) has the cause and the fix.

**Test.** Find `stress-4`.
