# Zones on real processes, and one quorum

A model that had not written zones, trios, the margin or the removal of two collectors read them, and tried them.

## A zone fails

`ZONES=true CORES=0 COLLECTORS=N bench/machines/rehearse OUT CASE '--sites 8 --fraction 0.02'`, one run each. **This is a light load**, on 32 cores whose load
average from other work was about 50 to 240. No run had a wrong row or a violation. Times to final are in seconds.

| Collectors | Case | At the first collector: worst p99 in the 30 s after a fault | Longest | For the emulator's readers: p99 | Longest |
|---|---|---|---|---|---|
| 3 | `zone-emptied` | 2.0 | 2.4 | 2.0 | 2.4 |
| 6 | `zone-emptied` | 2.0 | 2.3 | 2.0 | 2.3 |
| 9 | `zone-emptied` | 2.1 | 2.4 | 2.0 | 2.6 |
| 12 | `zone-emptied` | 2.1 | 2.3 | 2.0 | 2.3 |
| 3 | `zone-freeze-and-cut` | 2.1 | 3.5 | 5.5 | 8.0 |
| 6 | `zone-freeze-and-cut` | 2.6 | 3.6 | 2.6 | 5.4 |
| 9 | `zone-freeze-and-cut` | 2.1 | 3.5 | 2.8 | 6.8 |
| 12 | `zone-freeze-and-cut` | 2.1 | 3.9 | 3.6 | 7.8 |

The emulator's readers wait 4 s for a frozen collector before they ask another. Without `ZONES=true`, six collectors fail `zone-freeze-and-cut`, at 21.6 s.

The reference load has not been run. On a quiet machine:

    for n in 3 6 9 12; do for case in zone-emptied zone-freeze-and-cut; do
      ZONES=true CORES=0 LINGER=150 COLLECTORS=$n bench/machines/rehearse out-$n-$case $case; done; done

## A zone is gone for good

On live traffic, `replace-collector` mended three and six collectors, and `remove-collector` took six down to two zones. With a zone away and one more
collector dead, removing that one resumed saving. Every row was right.

**Found.** In two zones the status showed one failure to spare, beside its own warning that any failure stops saving. The margin counted disks, and saving counts zones.

## One quorum

That rule was written out in nine parts, and is now `Quorum`. Only the margin's behaviour changed. Seeds 1 to 30 of `mixed`, `zones`, `uneven`, `disaster` and `restore` pass.

Five replicas need more than a new `replicas_per_shard`:

- `Coverage` and `Puller` each find slots that this disk shares with any one other. Both have a `static_assert`.
- `Quorum::met_by` knows shards in one zone and shards with one replica, but not two of either.
- `Puller::leave_out_safe_input` looks at pairs of peers, trios are of three, and `Planner::second_the_survivor` makes up for one loss.

## A zone killed at the reference load

Three runs at 229dcaac, on 32 cores, of `sojourn bench --duration 35 --flow-seconds 1 --seed 5521 --collectors 6 --zones 3 --kill-zone-at 15`.
None had a wrong answer. The p99 to final was 2.37, 2.45 and 8.85 s against a goal of 5, and the longest wait was 9.5 s. The third run's host was contended.
The collectors took 6.7 to 8.2 cores.
