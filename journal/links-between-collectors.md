# Keeping 10 s between far collectors, and after a power loss

**Problem.** On separate machines 0.3.0 broke the promise of 10 s with collectors 70 ms apart and one lost, after a power loss on all
three, and once when two collectors lost a third of their CPU. No row was wrong.

All runs are `bench/machines/play.py` at the reference load, one run each, on 8-core virtual machines whose network is a tunnel with
60,000-byte packets. Sites are 2, 80, 160 and 300 ms away, with 0.1% loss from the last three. Times are the history's, at whichever
collector had the rows first. "Before" is a development build with this release's matcher and 0.3.0's links and start-up.
The comparison with the truth did not finish in most of these runs, so they show only times. [Others'](separate-machines.md) check the rows.

## One window a peer

With one collector down, each survivor sends the other 17 bytes for each of 2 M records a second, or 270 Mb/s. `ss` showed that
connection delivering 430 Mb/s at best, limited by its send buffer for 12% of the time. So it could carry live input, with little
left to catch up after any stall. The control connection had 2.1 MB of blocks queued, ahead of the notices that matching waits for.

| Option | Verdict |
|---|---|
| A larger `net.ipv4.tcp_wmem`, or `SO_SNDBUFFORCE` | It needs a sysctl or `CAP_NET_ADMIN`, and defaults must work. |
| One ordered stream, cut into fragments over several connections | A lost segment would still stall all input, and deliveries need no order. Not built. |
| Two copies of input, not three | No help: two survivors already make two. |
| Four connections for input, one for blocks, one for answers | **Chosen** |

A collector also had one swap in flight at a time. Through a follower 70 ms from etcd's leader a swap takes 140 ms, which every other
shard's round waited for. Swaps of different shards share no key, so up to six now overlap.

| Three centres, `kill`: p99, max | 0.3.0 | Before | Both changes |
|---|---|---|---|
| Whole run | 3.62, 4.67 s | 3.79, 4.79 s | 3.30, 4.34 s |
| One survivor stopped for a third of the time, in bursts of 250 ms on average | Not run | **25.9, 31.9 s** | 6.34, 9.05 s |

A calm run in one centre gave a p99 of 2.77 s on 0.3.0 and 2.82 s before the changes. The two changes were not timed apart on machines.
In the simulated world the connections alone decide it: `LongLinks` falls over 20 s behind with one, and keeps time with four.

**A wrong guess.** We expected the plain kill to take 15 s, as had been reported, and it took under 5. One window is just enough while
nothing stalls, so the fault shows only beside a second trouble. With that, a p99 of 5 s is still **missed**.

Input first changed connection only after 256 KiB. The simulation's traffic is so thin that it then hardly ever used a second one, and
tested nothing. It now also changes after 2 ms.

## The start after a power loss

The logs showed 2.5 to 3.6 s between the start of the process and its listening, spent reading about 25 s of saved input from a cold disk
to rebuild the index. That is more than it seems. A probe that connects resumes its live channel 2.5 s back, so seconds from just after the
restart became backlog, missed the window in which the backlog is hurried, and waited behind all of it.

| Option | Verdict |
|---|---|
| Read on several threads | Little gain on a disk that is itself the limit, and still minutes after a long outage. Not built. |
| Listen at once, and read in the background | Until the inventory is whole, the collector cannot tell a resend from new input, nor say what it lacks. Not built. |
| End each segment with a footer that lists its parts | **Chosen.** It costs a sync every 2 to 3 s. |

The price is that damage in older input shows when it is read, and not at the start, just as when it happens while the collector runs.

| `blackout`, one centre | Before | Footers and the new links |
|---|---|---|
| From the start to listening | 2.5 to 3.6 s | 0.5 to 1.0 s |
| Worst second after the restart | **34.9 s** | 5.5 s |
| Live again | 10.4 s | 7.5 s |
| Backlog final | 51 s | 35 s |

Live again in 5 s is **missed**. What remains, by arithmetic: up to 1 s for the start, up to 1 s until a probe dials again, three round trips
of 300 ms, and then a second and its loss wait of 2.25 s while the probe also sends the 2.5 s that they read back.

**That one run flattered.** Of six later ones by somebody else, five broke the 10 s, at 18 to 32 s. We suspected the probe's lead-in, which had
just grown from 6 s to 14 so that a verdict which reads far back would find its input.

| Three centres, in turn: worst second after the restart | First | Second |
|---|---|---|
| A lead-in of 6 s | 9.7 s | 19.3 s |
| 14 s (kept, since it mended a simulated case) | 18.8 s | 17.7 s |

So it is not the cause. In those four runs the late rows are 1 to 3 groups of 1,560, in the first two seconds after the restart, and all come from
sites with no clock source. They turn final with the backlog, so they seem to read far into the outage, and the report budget cannot bring that
much input within 10 s. **The promise is still broken there.** Next we would find which rule reads that far, and let it say unknown instead.

## A dead end on nearly full disks

With each collector held to one core for a minute, the 8 GiB disks reached their reserve, and the cluster had not recovered a minute after the traffic ended.
Such a disk takes only old input, which lets waiting input finish and go. But a probe sends the end of its backlog first. That was refused and put
off for 500 ms, just as long as the channel paused, so it was offered again for ever. The unit test for full disks had scripted probes, which have no lead-in.

After a refusal the oldest now goes first, until a live report is taken. We also saw, by arithmetic alone, that near probes could use up the last room
before far ones had sent the oldest seconds. So while too few disks take new input, a batch may be at most 8 s ahead of the oldest that any probe offers.

## Not reproduced

One probe's reports had once stalled for 34 s while two collectors lost a third of their CPU. We stopped both in bursts for 45 s, in one centre,
with the new links: p99 4.98 s, max 7.30 s. An earlier run reached 14.4 s, but its machines had started at different times and disks
filled, so it counts for little. The probe's patience for receipts still doubles up to 32 s, which fits the 34 s. Credits in its place are not built.

## Sizing

`sojourn plan` uses a least-squares fit over nine profiles of 0.3.0 on three collectors: 0.5 cores, 185 µs a batch, 700 µs for each second of
a direction, and 580 ns a record. It gives 4.0 cores at the reference load, and overstates 250 thin sites, by 8 against 5. It doubles the figure
for catching up, and shares it among the collectors that are left when one is down.
