# delays-8: a hub's captures were 1.5 s wrong, and a leg showed 1.51 s within 12 µs

State: fixed.

A model tester found it. All 20 rows of the leg after the hub were wrong, and its carrier was `breached`.

**Cause and fix.** The tester put it down to scouts, which compare only a path's ends. But a path's legs are solved together, and the fix of [delays-10](delays-10.md) drops both of the hub's sources there.

**Left.** No notice is made, so the hub's other paths do not hear of it. That is [delays-2](delays-2.md) and [delays-9](delays-9.md). They need scouts to compare the steps of a path, since a notice from a verdict would come too late for its first seconds and for replays.

**Test.** `Suspects.ASitesSourcesAreOneSuspect`, and `tests/finds/delays/delays-8.py`.
