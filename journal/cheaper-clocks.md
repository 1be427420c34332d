# What the clocks cost

**Problem.** At a quarter of the reference load, clocks took 0.94 of the collectors' 4.2 cores (one run, on a busy machine). Nearly all of it is for the lanes of four sites with no source.
Such a lane solves its clocks six times a second. The bench's probes read streams, whose clocks may slew, so they also meet searches that an interface's stamps are spared.

**Method.** Callgrind around `Matcher::judge`, in `analyze` of eight sites for 8 s at 30,000 packets/s, one site with no source. `Timing` took 992 M of its 2,130 M instructions.
Every step gave the same rows, byte for byte.

| Step | M instructions saved | Kept |
|---|---|---|
| Place a hop on true time only if that could be tighter than its own two clocks | 71 | Yes |
| Stop looking at a hop once one packet has crossed it quickly | 27 | Yes |
| Remember the graph's readings and movements, by instant | 28, before the first step took the same repeats | No |
| Remember each pair's excursions, steps and bends for the lane's other segments, by a hash of its limits | 24 | No |

The last two are in 58e8d208. We had guessed that they would save a quarter. But the search for excursions was spared only a third of its work, and hashing took much of that back.
Each segment adds its own packets and may have its own horizon, which is the likely reason that so few limits were the same.

What is left is flat: building the graph takes 436 M, of which slews are 232, and reading it 182. A large gain needs fewer solutions, which changes bounds.
