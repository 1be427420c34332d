# Undrawn packets

## The problem

Packets that hash alike are kept all together or not at all. A flow of them was missing from its path's loss and from the range around it ([K62](bugs/K62.md), [B139](bugs/fixed/B139.md), [cases-7](bugs/fixed/cases-7.md)).
The row could tell only from a shortfall of a quarter. Selecting by more bytes had been tried, and gave false loss.

## Options

The first five were rejected by argument.

| Option | Why not |
|---|---|
| Count each packet whose hash equals its flow's last | The reference load has 2% identical pairs, so every range would reach 1% and no report could say `met`. Those pairs get a fair draw. It also misses one message that many hosts repeat. |
| Give the row a reason at any share | One heartbeat would make every second blind |
| Book them as unknown samples | Counts would no longer be counts of samples |
| Count a hash from its 20th repeat alone | An IPv6 host's ACKs within one tick are hundreds, with a fair draw |
| Compare each steady hash's count at the two taps | It would find the loss, but blurs at a second's edges. A watch does it already. |
| Count a hash once it has 20 repeats and has lasted a slot | Chosen |

The row has the count as `undrawn`, in packets. The range of loss is the samples' range on their share, and 0 to 100% on the rest. Percentiles take them as open packets.
A slice names the cores that it kept, since only the collector knows the path's rate under `auto`. Those that a watch saw arrive are taken off, which gives the operator a remedy.

## What went wrong

- A new hash first had no weight in the table. Two that took turns in one place then never recurred, and 60 flows had 22,078 of 27,840 packets counted. With a weight of 1 it is 26,121. The first 21 of each are never counted.
- `undrawn` was first a plain member of `Extras`. Collectors pack rows by reflection, so that changed the answers of levels 1 and 2. Another model saw it.

## What it cost

A look-up for each packet: 64 million instructions on `bench/counts/busy.toml`, or 5.3% of the sampler's. Each direction has 2 KiB. A path with heartbeats that have no IP ID now has a wider range until they are watched.
