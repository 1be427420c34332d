# calm-lateness: with no fault, the reference load can miss the 10 s

State: open. It is probably a regression.

Found by timing 288f091f against 0.7.0. In two runs of three the worst time to final was 11.7 and 10.3 s, and a collector took 1,140 MiB. The third took 2.9 s, as 0.7.0 and 023de975 do. No row was wrong.

**Cause.** Unknown, and not bisected. Suspects are d69abf1e, which changed what a shard reads first, the scouts' new comparison of clocks, and the last guard.

**Test.** None that CI can run: `sojourn bench --duration 30 --flow-seconds 1 --seed 8431` on 32 idle cores.
