# What a fault costs in judging

**Problem.** A brief blind spell, or a blackout, made judging several times dearer just when collectors were short of time.

## A blind spell

We blamed the plain path, which was closed for a whole window. The profile showed that ledgers cost far more: the spell's strangers open several for each segment and second.

These are Callgrind's millions of instructions in `Matcher::judge` and `scout`. `analyze` read 10 s of two sites at 1 in 1, or a million frames. Taps dropped half their frames for 10 ms.

| | Before | After |
|---|---|---|
| No spell but the captures' ends | 2,058 | 1,185 |
| One tap | 5,560 | 2,623 |
| All eight taps | 13,749 | 5,369 |
| Of that, ledgers, which now enter plain packets at once | 8,965 | 2,788 |
| Of that, matching sizes, which now sorts only ties | 656 | 158 |
| The rest, where packets beside the spell now stay plain | 4,128 | 2,423 |

Of 144 mixes and cases with faulty taps, 143 gave the same rows. The other showed that plain packets of a flow with several DSCPs read as reordered, which is mended.
Each segment still opens its own ledgers, up to three for one stretch.

## A blackout

A log of jobs at `--sites 12 --fraction 0.25` showed the backlog itself taking 1.8 of about 25 s of one collector's jobs. Most of the rest was tries of seconds that awaited a review.
One second was tried over 20 times, since each batch of the backlog was news to it. We built a judge that repeats its last answer until something awaited has come. **It is not in the product.**

**No gain in CPU is shown.** Three overlapping runs of each, at `--sites 6 --fraction 0.2`, shared six cores with other work:

| | Without | With |
|---|---|---|
| Answers worked out for the 30 s around the outage | 4,569, 4,643, 3,732 | 4,064, 3,902, 3,563 |
| Their CPU seconds | 5.4, 9.4, 11.5 | 7.9, 9.2, 7.4 |
| Live again, s | 5.4, 7.9, 8.6 | 4.9, 7.4, 6.3 |
| Late groups of rows | 0, 5, 48 | 0, 0, 0 |
| Backlog final, s | 5.6, 12.5, 15.9 | 13.2, 13.6, 10.8 |

Two earlier pairs of runs had the backlog final in 7.6 and 7.4 s without, and in 16.4 and 7.7 s with. A build ran beside the slowest.

We also let the backlog have more than two runs, while threads and memory are spare. That is not in the product either: no clean timing shows a gain.

## Catching up with little headroom

`simulate --mode overload` breaks `final_in_time` at seeds 20, 228 and 293. **This is not mended.** Each has a headroom of 1.2, and two collectors paused together for over 10 s.

We blamed the backlog's lack of a thread. But a log of seed 20's messages and jobs shows two event loops fully busy for some 16 s after the faults end at 36 s:

| In 4 s | Calm | From 41 s | From 49 s |
|---|---|---|---|
| Probes' reports, MB | 0.5 | 1.6 | 1.0 |
| Copies between collectors, MB | 1.3 | 1.4 | 1.7 |
| Answers to readers between collectors, MB | at least 0.5 | at least 1.7 | 2.5 |
| Live jobs | 285 | 357 | 258 |
| Lanes' seconds that they tried, and settled | 85, 59 | 237, 62 | 155, 68 |

Probes also leave one slow collector for another, and send again what it had not answered. Reviews wait throughout for seconds that are unscouted.

The table gives the seconds from the start of the first second that the run names as late until it was final. All but the first row include the repeated answers above.

| Tried | Seed 20 | 228 | 293 |
|---|---|---|---|
| Nothing | 14.3 | 22.8 | 14.8 |
| Only the repeated answers | 11.8 | 19.9 | 14.4 |
| One other job beside a late shard | 11.7 | 46.7 | 12.9 |
| A thinner trickle of old reports while saves are slow | 15.8 | 19.9 | 12.3 |
| Recent reports trickle for 2 s after slow saves | 11.0 | 19.9 | 12.8 |
| No stepping in while saves are slow | 11.8 | 48.2 | 14.4 |
| Those four together | 14.1 | 19.7 | 12.9 |
| Queries give way while saves are slow | 11.1 | 12.8 | 19.8 |
| The stream too | 11.5 | 21.6 | 13.1 |

Every run still fails, so none was kept. Fewer resends by probes, while all collectors are slow, were not tried.
