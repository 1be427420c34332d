# Disks that fill while sites catch up

**Problem.** With 13 of 24 sites cut off for 30 s and disks of 2.5 GB, all paths took 49 s. At a sixth of that size (8 sites at half their traffic, five of them cut, 400 MiB for a collector), the three sites that were never cut took 30 s.

The disks did not fill during the cut, but 6 s after it. A returning site's live reports cannot be deleted while the seconds in its hole may read them, and its backlog comes faster than it is freed.
Then the reserve was reached, and every probe's live reports were refused.

One run each, on a busy machine, with no wrong answer:

| Cumulative | Paths that were never cut, worst | Least free, MiB |
|---|---|---|
| As it was | 29.7 s | 61 |
| A passing backlog counts as free, is judged in runs of 3 s, and more segments are rewritten in a sweep (48ba6e31) | 21.7 s | 34 |
| On a filling disk, probes that are behind send their oldest first, and only as fast as it is freed. A probe whose live reports alone are refused pauses them for 2 s. | **3.5 s** | 86 |

We had expected the first change to be enough. It only let the backlog run further ahead. With the input that a verdict may read, these disks cannot hold every site's live reports and a backlog too, so some sites must wait.

**The price** falls on the returning sites. They were live again after 29.6 s. Before, their first second took 4.5 s, and the next ones up to 30. Their backlog was final after 32 s, against 25.
