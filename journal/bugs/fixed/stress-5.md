# stress-5: the default cap leaves no room for input

State: fixed.

A model tester found it on real processes. No row was wrong. [The journal](../../room-for-input.md) has the cause and the fix.

**Test.** `DefaultCap`, and find `stress-5`.
