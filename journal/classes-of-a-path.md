# A path's classes

**Problem.** Voice could not be set beside the rest of a path's traffic. The options were argued, and only the last was built.

| Option | Why not |
|---|---|
| Sum flow rows by DSCP when asked | Flows have rates of their own, so the classes would not add up to the path. They expire long before paths, and a day of them is slow to read. |
| Further rows in the table of paths | Every reader of paths would have to step over them, and a path with one class would be stored twice. |
| Bytes inside the path's row | Chosen. Other readers copy them at most, and a sole class takes two bytes. |

A class takes its path's names and error bounds. Bounds of its own would have to be stored with each roll-up, or a row would read differently from seconds and from minutes.

## What they cost

The reference load has five classes on its paths, so each path's delays are stored again in five small sketches.
With `bench --sites 14 --fraction 0.33 --duration 30`, stored bytes a record were 3.07 for 0.6.0, 3.04 at c1abcd0a, and 3.71 at b7819950.
Shorter runs, one each on a starved machine, show that classes are about all of that rise:

| Option | Stored bytes a record |
|---|---|
| As it is | 3.93 |
| No classes stored, but still traffic and `reordered` | 3.26 |
| A class has a flow's 32 buckets, not a path's 64 | 3.80. Not kept: it gains 3%, and makes a class's rolled-up percentiles coarser. |
| Leave out the path's sketch, which is the sum of its classes' | Not built. Every reader of paths would have to merge five sketches. |
