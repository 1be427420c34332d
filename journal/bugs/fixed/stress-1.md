# stress-1: etcd's leader keeps leading while its large packets are dropped

State: fixed.

A model tester found it on real processes. No row was wrong. [The journal](../../sick-parts.md) has the cause and the fix.

**Test.** Finds `stress-1` and `stress-7`.
