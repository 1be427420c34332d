# Long queries that use every core and never stop

**The problem.** From the code of 0.6.0: a collector read its shards one after another on one thread, and with three collectors all final rows
were read on the one that was asked. Five limits of 8 to 60 s then cut the answer short. Scaled to a month, a filter on flows needed hours.

## The design

| Question | Options | Choice, and why |
|---|---|---|
| What is one job? | A shard; a lane; a slice of time | A shard. Answers of shards already merge exactly. Slices of time would need histograms in answers. The price is that the busiest shard sets the least time. |
| How does a replica take minutes? | A long limit on the call; asking again each second | Asking again. It carries the progress and the wish to stop, and a replica that reads nothing for 15 s declines. A long limit cannot tell a hung disk from a long read. |
| Which threads? | The readers' pool; a pool of its own | Its own, at nice 15. The readers' pool also serves the live stream, and has matching's priority. |
| How is a query continued? | Partial sums in the cursor; work kept on the collector | Kept for 30 s. A report has many dependent queries, and its sums are megabytes. After a failover the cursor begins the page or report again. |
| What does an old program get at 45 s? | A partial report, as before; 504; 307 | 307, which most HTTP clients follow to the whole answer. A partial report needed a deadline in every step. Plain `curl` needs `-L`. |

These were argued, and only the choices were built.

## What was measured

`bench/history/month`, 40 sites and 5,000 flows, on 4 cores of a machine with a load of 70 to 180. [Later runs](idle-figures.md#long-queries) had an idle machine.
The gain of parallel reading alone was not measured, since it landed together with the stored sums. A month's report took 3.3 to 4.3 CPU seconds in 1.4 to 2.4 s.

Seconds, of three requests each. Every answer was right.

| Question | Median | Slowest | DuckDB | Goals |
|---|---|---|---|---|
| All incidents of a month | 1.21 | 1.46 | | |
| One flow's month; by the hour | 0.012; 0.045 | 0.013; 0.046 | 0.34; 0.31 | Met |
| Worst of a minute: loss; delay; variation | 0.22; 0.04; 0.05 | 0.35; 0.04; 0.05 | 0.64; 0.77; 0.51 | The time by loss is missed |
| Worst of a day | 0.09; 0.11; 0.17 | 0.10; 0.21; 0.18 | 0.90; 0.56; 0.48 | Met |
| Worst of a month | 0.38; 0.34; 0.43 | 0.42; 0.38; 0.47 | 1.86; 1.99; 1.30 | Met |
| A port's worst; a rare port's month; the same by the minute | 0.31; 0.11; 1.40 | 0.46; 0.11; 1.96 | 0.46; 0.29; 0.23 | |

- **A wrong guess: 48 MiB a thread is enough.** With 12 threads and `limit=50000`, each shard filled a page of its own, and a collector peaked at
  1,045 MiB of its 1,024, although shards are halted when memory runs short. With one place for each 10,000 rows the peak was 419 MiB.
  A month in one row then took 2.2 s, down from 5.3, and by the hour 3.8 s, up from 1.2. Those are single runs.
- **Watches' timelines** were laid over their paths minute by minute, and then sorted. Going run by run, and reading incidents beside the rest, took
  a month's report from 3.3, 3.9 and 4.3 CPU seconds to 3.3, 3.3 and 3.5, and a year's from 11.5, 13.5 and 14.2 to 10.7, 12.6 and 12.7, with the same bytes.
  That is within the noise. The rewrite also ends a wrong answer: a watch lost a run of whole minutes from its availability if its circuit relieved another in the first.
- **Live seconds** had a median time to final of 0.39 s during queries, and 0.38 s between them, on light traffic. In that run the slowest were 3.85 s and "never".
  The script then counted the probes' first backlog, and failed to record the second that began its measuring, which would give just that.

## Reports that read less

At 40 sites a month's report took 1.45 s and a year's 4.67, against DuckDB's 0.50 and 0.74. With 8 sites and 60 seconds of traffic an hour, two runs gave
0.34 and 0.24 s against 0.95 and 0.40 for a month, and 0.95 and 0.72 against 1.23 and 0.65 for a year.

**Our guess was that `egress` and the other carrier's rows were the cost.** For a year they were not. The kernel had 35% of the profile, since each shard
read five files a day: its paths twice, its episodes, and its pools for each watch.

The steps were measured one on top of the other, on 20 sites and 1,250 flows, with three collectors on 3 cores of a machine with a load of 60 to 160.
The figures are the collectors' CPU seconds in three runs, which were not alternated. Fourteen reports, lists and sums had the same bytes after each step.

| Step | A month | A year |
|---|---|---|
| Before | 0.72, 0.76, 0.85 | 3.98, 4.55, 4.55 |
| Shortcuts of weeks, and JSON without a serializer for each value | 0.48, 0.53, 0.56 | 1.10, 1.12, 1.12 |
| Only counts for the rows that a report does not show | 0.33, 0.35, 0.38 | 0.73, 0.86, 0.92 |
| Calm minutes reckoned in one loop, which is within the noise | 0.28, 0.32, 0.39 | 0.80, 0.82, 0.85 |
| Time to answer, before and after | 0.34 to 0.38 s; 0.18 to 0.25 | 1.50 to 1.77 s; 0.35 to 0.37 |

The JSON was not measured alone. Its thread had about 7% of a month's profile, so nearly all of that step is the weeks'.

- **Weeks, and nothing longer.** A maintenance window splits any shortcut that it starts or ends in, and most networks have one every month. This was argued, and not built.
- **A week keeps its days' episodes apart.** Episodes depend on how much time is in view, and a replica with no shortcut must find the same ones.
- **Other carriers' rows cannot be skipped.** Their counts show what `wan` missed. They are needed whole if they crossed the report's carrier, delivered nothing or name no carrier,
  which only their sum shows. So a direction is merged again if it turns out so. The price, which was not measured, is two merges for a path that crosses only at times.

## What is left

The profile is flat again. Before the last two steps a fifth of a month's went on the episodes of the hours before and after the period, whose listings are decoded anew for each direction.
Incidents merge the paths' sums a second time, and each watch is a survey of its own, after the one before.
