# plumb-4: a true clock file with a line every 8 s is degraded

State: open.

A model tester found it in the fix of [delays-15](delays-15.md). With lines good to 50 µs, 13 of 27 rows are degraded, where 0.7.0 had none.

**Cause.** Few and loose lines show the rate only roughly, and the bound grows by that doubt. 0.7.0 assumed that the rate was zero, which gave false bounds. So the fix stays, and the manual asks for a line a second.

**Test.** `tests/finds/plumb/plumb-4.py`.
