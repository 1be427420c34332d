# B33: identical packets and copies pass a hub together

State: fixed.

A model found it with `scenarios/mix.py`.

- **Cause** of four of the eight kept mixes: `wan` gives each carrier's copy the arrivals on that carrier, though a hub may have swapped them. It already took away their delays. But it kept the far tap's `duplicates`, which were the other carrier's, and took a tap's two frames for both copies.

**Fix.** Such a copy keeps only its near tap's duplicates. Two frames at one tap that makes copies do not show that both arrived.

**Tests.** The mended mixes `hub-twins-or-copies-*`. Of 70 fresh mixes with a hub and two carriers, 9 had a wrong row before and 6 now. As many paths fall short of their goals.

**Cost.** `wan` counts no duplicates that a carrier makes of such copies. The legs do.

**End.** Six more kept mixes, and one seed of a small backbone, were traced.

| Mix | Cause | Fix |
|---|---|---|
| 470001061 | In an outage, the hub's crossings in the other direction passed for near taps that overlap. One carrier's copies became the other's duplicates, and a leg then lost one. | Crossings alone prove no overlap. Copies that never arrive cannot have been mixed. |
| 241000037 | A far tap's copy of one twin passed for the other twin's arrival | It does not count within the tap's lag |
| 241000017 | Runs came by both carriers to a dead hub, and passed for runs that it bridged | A tap whose other packets pass a router has only comings there |
| 440401 | A twin that the second before had thinned away passed for a copy | It is a twin |
| The backbone's seed | `wan` called one twin delivered in the place of another. The steps took that for the twin's own fate, in a burst with no arrival. | Such a fate is unknown there |
| 231000187, 242001871 | No count was outside its range. A routed mirror's copy of a coming looks like a going, and was a repeat of the leg. | The checker accepts those copies as spare frames |
