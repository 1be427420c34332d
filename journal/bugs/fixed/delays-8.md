# delays-8: a hub's captures were 1.5 s wrong, and a leg showed 1.51 s within 12 µs

State: fixed.

A model tester found it. All 20 rows of the leg after the hub were wrong, and its carrier was `breached`.

**Cause and fix.** The tester put it down to scouts, which compare only a path's ends. But a path's legs are solved together, and the fix of [delays-10](delays-10.md) drops both of the hub's sources there.

**The hub's other paths** hear of it since [delays-2](delays-2.md) and [delays-9](delays-9.md), whose scouts compare a path's steps. `test_a_hub_that_only_passing_packets_contradict_*` shows that, and passed with no further change.

**Test.** `Suspects.ASitesSourcesAreOneSuspect`, and `tests/finds/clocks/hub_is_far_behind.py`.
