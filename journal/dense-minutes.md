# Flows' minutes in half the bytes

## The problem

Flows' minutes were over four fifths of the default retention. The aim was to halve the whole, with nothing dropped.
One minute of `reference`, seed 1, had 783,000 flows in 156 MB: 102 in the 345,000 flows that were not plain, 37 in the plain ones, 8 in keys and 8 in legends.
Each bucket took at least a byte, and lists kept the order of their packets, which no rolled-up row shows.

## Options

zstd at level 3 on each sheet gave 130 MB. The others were counted on one sheet in 40, in MB for the minute, without the rows' heads:

| Code | Histograms | Lists |
|---|---|---|
| Adaptive Rice, the best of 12 settings for each part | 34.8 | 23.1 |
| **Interpolative**, which has no settings | 33.6 | 23.3 |
| The entropy under a context model, as a bound for a trained arithmetic coder | 29.9 | 21.6 |

An arithmetic coder would gain 6% of the sheets, and put trained tables in the format. Sorting a list gives up writing `end_to_end` as the sum of the other segments.
By a rough count, keeping the order costs as much as that saves.

## Result

Every row of the minute was decoded again and compared, value for value.

| One minute | Before | Dense |
|---|---|---|
| Seed 1, MB | 156.2 | 83.8 |
| Seed 2, which was not tuned to, MB | 158.8 | 84.1 |
| CPU s to write, three runs | 1.11, 1.28, 1.12 | 2.08, 2.36, 2.06 |
| CPU s to read all rows | 0.81, 0.90, 0.83 | 1.27, 1.39, 1.32 |

A join used to read, merge and write every minute again. It now copies those that lie in one pack, which spares more reading and writing than the dense form adds. That was not timed by itself.
A flow's counts and extremes come before its sketches, so rankings and shortcuts skip those.

Scaled to a replica of the whole load, in TB:

| | Before | Now |
|---|---|---|
| A day of seconds | 1.2 | 1.2 |
| 30 days of minutes, now with their shortcuts | 7.1 | 4.0 |
| 13 months of hours, from one quiet shard | 0.3 | 0.3 |

That is 0.65, so **the aim is missed**. It needs minutes at 0.39 of their old size, and the bound above allows about 0.50. What is left is the packets' own noise.
Going further means coarser sketches, which would change rows, or fewer than three whole copies of old minutes.
