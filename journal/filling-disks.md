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

## Returning sites go live where the reserve can carry them

**Problem.** That price was paid on every disk that was half full of input, even where the reserve is 4 GiB and the returning sites' live seconds need a tenth of it.
And the same case had grown worse: live again after 43 s, and the backlog after 71, in two runs. The disks' use stood still for 18 s at a time.

A loss in a backlog waits for its review, and a review waits for the next 18 s of that backlog. But the disks admitted no more of it until those seconds were final.
Only the review's patience ended that, after 30 s, or 5 minutes for a long outage. A review now waits for no input that the disks hold back, and such a backlog comes in runs of 4 s.

One run each, at a load average of 90 to 140:

| 400 MiB | Live again, s | Backlog, s | Paths that were never cut, worst, s |
|---|---|---|---|
| As it was | 42.5 | 72.0 | 4.5 |
| The reviews' change, and live reports admitted down to five eighths of the reserve | 7.5 | 40.7 | **39.8** |
| The reviews' change, and live reports admitted only if all that they need fits in three eighths of it (kept) | 26.9 | 29.0 | 9.3 |

A verdict may read 20 s of input, which is 140 MB here, against a reserve of 127. The disk must hold that at the start of the hole, for the live seconds, and the other sites' half of the hole too.
So at this size the returning sites cannot be live at once, and trying it delays everyone. With a full reserve, 1.5 GiB carry 22 of the reference load's sites (by arithmetic, not measured).
