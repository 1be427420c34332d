# What a stall costs

**Problem.** On a busy machine, `sojourn bench` showed three things: wrong answers when frames came 25 s late, rows of `backbone` that never turned final, and a p99 to final of 30 to 40 s.
The logs were gone, so we stopped and continued parts of small runs until each came back. That these were the first runs' causes is an inference.

## Wrong answers

Runs of three or four sites, at 9fbbd766:

| What was stopped | Outcome | Cause |
|---|---|---|
| Five probes, or every process, for 25 s | Right answers | |
| The writers, for 25 s | `missing_row`, `short_count` and an untrue `tap_silent`. No false loss. | [A limit](../docs/capture-health.md#streams): a dead mirror gives the same input. |
| The writers of a site with no clock source, before their first frame, and then slowed | Its packets land seconds late. Real loss in the wrong second is `false_loss`. | [A limit](../docs/clocks.md): a slow clock gives the same input. |
| The same, until the run's end | 52 and 106 `final_changed` too | The checker called rows gone that lay beyond its last reading. They are now `extra_row` (f40aec32). |

Reading the rule for silence showed a real false loss. A tap is busy only after 250 ms, so a stream that stalled sooner was vouched for through 30 s. Now 15 frames suffice (43625f3f).
The price is that a sparse stream which opens with such a burst is `tap_silent` in its first long gaps.

## Rows that never turn final

`backbone` at 24 sites showed it in two runs of two, with collectors and writers stopped for 5.5 s, and then for two thirds of the next 40 s.

Legs read `wan` in the seconds beside their own, and so may need those seconds' reviews. A collector asked only for the leg's own second. It found that closed, and judged the leg again without pause, for ever if nothing else asked for the other.
In a backlog the finding stood while the other review was open. So a restart ended the stall, which misled us for a while. A finding now names all its seconds (bcb41521).

We read this from the code and the collectors' conditions, and unit tests build each step. No test runs the whole stall.

## The 30 s

We suspected the reviews' patience. Logging what each review waited for showed that it only caps the wait. Two things made the wait:

- A second counted as unscouted until its rows were made, and again while any backlog job held it. So judging reviewed seconds held every later review open. Now only unread input counts (0a2cb538).
- While any shard is late, the backlog gets no thread, so its seconds truly stay unread. Once 13 s old, each holds the reviews of the 15 s before it too. It now gets [half a thread](starved-seconds.md).

| 24 sites on a shared machine at a load average of 50 to 190, stopped as above | p99 to final, s | Collectors' cores |
|---|---|---|
| For 40 s, before | 38 and 58 | 1.90 and 1.70 |
| For 40 s, with 0a2cb538 alone | 44 | 1.58 |
| For 10 s, before | 22.5 | 2.31 |
| For 10 s, with both changes, beside the last run | 20.6 | 1.33 |

So 0a2cb538 alone shows no gain in time.

Below is `--scenario backbone --sites 100 --fraction 0.02 --duration 32` on a quiet 32-core AMD EPYC virtual machine, one run each.
The newer build also has all other work since 0835622b, so **the gain is not these changes' alone**.

| All 12 collectors are | 0835622b: p99, cores | With both changes |
|---|---|---|
| Left alone | 2.19 s, 9.95, of which matching takes 4.1 | 2.19 s, 5.50, of which matching takes 2.1 |
| Stopped for 5 s | 24.5 s, 20.1, and some rows not final | 14.7 s, 10.1 |
| And then for two thirds of 5.4 s | 26.2 s, 19.1, and some rows not final | 16.4 s, 9.3 |

Calm matching is thus 10 µs a record. At 30 sites, scouting took a third of judging and pairing across NAT a quarter, which overlap.

## One backlog job beside a late shard

We tried this at `--sites 60 --fraction 0.02 --duration 30`, on 14 cores of a busy machine, with all 12 collectors stopped for 5 s. It showed no gain, and was not kept.

| Build | p99 to final, s |
|---|---|
| Unchanged | 15.4 |
| With that job, and [repeated answers](cost-of-faults.md#a-blackout) | 15.8 |
| And with more backlog runs | 13.9; with logging added, 11.7 and 6.2 |

The last two runs differ only in their logging and in the machine's other load, so the spread hides any gain.
In the slower one, old seconds counted as unscouted again after all had been read, and reviews stayed open for 8 s. Why they did is not known.

## Not built

- Keeping the short wait for a probe that was always live, once its second is over 13 s old.
- Not scouting a second again when it is judged for its reviews.
