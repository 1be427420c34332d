# B33: identical packets and copies pass a hub together

State: partly fixed.

A model found it with `scenarios/mix.py`.

- **Cause** of four of the eight kept mixes: `wan` gives each carrier's copy the arrivals on that carrier, though a hub may have swapped them. It already took away their delays. But it kept the far tap's `duplicates`, which were the other carrier's, and took a tap's two frames for both copies.

**Fix.** Such a copy keeps only its near tap's duplicates. Two frames at one tap that makes copies do not show that both arrived.

**Tests.** The mended mixes `hub-twins-or-copies-*`. Of 70 fresh mixes with a hub and two carriers, 9 had a wrong row before and 6 now. As many paths fall short of their goals.

**Cost.** `wan` counts no duplicates that a carrier makes of such copies. The legs do.

**Left.** Four mixes in `tests/known/mixes`: three have too many `repeats` or too few packets on a step, and one has deliveries under the wrong carrier. `hub-twins-false-loss-470001061` has one false loss, among twins and copies in a hub's outage. None is traced.
