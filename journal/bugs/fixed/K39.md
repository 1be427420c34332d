# K39: A few mixes have a delay outside its bound, or flag good clocks as degraded

State: fixed.

**Found** in the project's own runs and reading, up to 0.5.0.

**How it showed.** The eight mixes' numbers were not kept. Mix 7707117 showed it again: 110.0 ms ± 191 µs, where no packet took over 106.5 ms.

**Cause.** It was not the solver. Each packet came over two carriers. One's first copy fell in the frames that `analyze` leaves out at a step, and its
second was timed as if it were the first.

**Fix.** In a flow whose packets arrive twice, a lone arrival is delivered but not timed, if that tap was blind while it was under way. Seeds 1 to 12 of the mix pass; 2 of the first 6 had failed.

**A second cause.** In mix 5000503 a whole site steps back 60 ms between packets and a tap's late copies of them, so two copies have the earlier stamps, and are timed. A hop's bound
allowed for one such packet, by how far it stood out from the rest, and the second hid the first. Packets within 100 ms of each other now count as one. Seeds 1 to 8 pass; 6 had failed.

**Cost.** In a second with copies and a blind far tap, no packet takes the fast path. A lone burst widens the bound of a hop at a site with no source. Four named cases with clocks are as degraded as before.

**Left.** We could not show good clocks flagged as degraded: none of 1,390 mixes did, over 750 of them with a free clock. So that half was not traced.

**Tests.** `k39-*` in `tests/system/mended_mixes`.
