# A path's classes

**Problem.** Voice could not be set beside the rest of a path's traffic. The options were argued, and only the last was built.

| Option | Why not |
|---|---|
| Sum flow rows by DSCP when asked | Flows have rates of their own, so the classes would not add up to the path. They expire long before paths, and a day of them is slow to read. |
| Further rows in the table of paths | Every reader of paths would have to step over them, and a path with one class would be stored twice. |
| Bytes inside the path's row | Chosen. Other readers copy them at most, and a sole class takes two bytes. |

A class takes its path's names and error bounds. Bounds of its own would have to be stored with each roll-up, or a row would read differently from seconds and from minutes.
