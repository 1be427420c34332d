# K91: The checker owes no fate to many twins, or to packets near a blind or stepping tap

State: fixed.

Recorded from the project's own runs and reading, up to 0.5.0.

**Narrowed.** On a calm path, a pair of twins in one second is owed its count. A packet that a far tap saw is owed its delivery, though far taps miss others.
That showed one fault: the only arrival of such a pair proved nothing if its delay was odd. It now delivers one of them, untimed.

**Tried.** Owing twins in different seconds failed `heavy-loss` and `retransmissions`, and rightly: a slow twin gives the same captures.
Under 50% loss a pair's neighbours also pass twice by chance, so paths that drop by a rule are left out too.

**Strays.** Each excused one loss at any time in the run, and now only one of its own time: `Checking.StraysExcuseOnlyTheLossOfTheirOwnTime`.

**Not changed.** With loose clocks, a false and a missed loss can cancel, but only within one flow, and among packets that may lie in either of two seconds.
Rows hold counts, so no check of rows can tell that from a right answer that placed them otherwise. Packets near a blind or stepping tap are still owed no fate, unless a far tap saw them. A wrong one is caught all the same.
