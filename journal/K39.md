# K39: A few mixes have a delay outside its bound, or flag good clocks as degraded

State: open.

The project's own mixes found it: 4 of each in 30,000 at 0.5.0.

In mix 5000503 a clock steps back 60 ms between a packet and its tap's late copy, so the copy has the earlier stamp, and is timed.
In 7707117 a clock steps while two carriers' copies arrive. That one was not traced further, and no fix was tried for either.

**Tests.** `tests/known/mixes/k39-*`.
