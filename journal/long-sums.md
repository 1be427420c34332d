# Long sums: pools by height, shortcuts by time

## The problem

Scaled to a month of the reference load, 0.6.0 needed 17 s for a report, 4 minutes for its incidents, and hours for a watch or the worst flows.
It had no days, flows had no hours, and a watch was a filter over every flow's minutes, which expire after 30 days.

## Two kinds of sum

These choices were settled by reasoning. Only the chosen ones were built.

A watch's **pool** outlives the flows that it is made from, so it is data: it must be copied, backed up and repaired. It is a table in the packs of
minutes and hours, which already have all that.

Days are not data, since hours last as long. The first plan made them a fourth tier, cut by height like the others. That fails in three ways:

- A volume is 3 days at 4 blocks a second and 12 at 1, so much of a month could have no days.
- A day would lie in parts, and episodes cannot be found from a part.
- A mention of a flow would have to say which heights its minutes are in.

So a **shortcut** is cut by time, and each replica makes its own. The price is that a late second makes it stale. Removing it when such a block
commits needs care at each crash and each copied pack. Comparing final ranges with those of a recorded block needs none, and each query does it.

## Flows

The reference load replaces 5,000 flows a second, so an hour has 18 M flows against 47 M flow-minutes. Summing them all would add about half to the disk, twice.
Only flows with 8 minutes in an hour are summed. At 4, a fifth of all flows would be. The rest are mentioned by key, with their minutes.

A month has about a billion losses, too many to merge. They are kept in bands by size, and a ranking reads the top bands until the rest could give no flow
more than half of what it takes to lead. For delay, storing each direction's worst 100 would serve only that limit and no filter, and peaks in each mention would be
8% of the disk. One outline for each direction and hour serves any limit.

## Measured

One shard's verdicts from 60 s of `reference`, seed 2, were played in a loop through a real archive. Each flow got a new port after a mean of 100 s, on top of the recording's own turnover.
These are CPU milliseconds on one thread, from single runs on a busy machine, with the files cached. Each ranking gave the same flows and counts both ways.

| | A quiet shard's day: minutes | Shortcuts | The busiest shard's 2 hours: minutes | Shortcuts |
|---|---|---|---|---|
| Worst 100 by loss | 496 | 11 | 164 | 20 |
| By delay | 307 | 114 | 22 | 14 |
| By variation | 491 | 193 | 106 | 45 |
| One pair of addresses | 338 | 44 | 59 | 7 |
| A watch (without: another filter, with no pool) | 2,720 | 1 | 2,357 | 41 |

The shards have 18,000 and 177,000 records a second. On the first, flows' hours and days together are 5.3% of the minutes' bytes.
On the second, making the hours took 7.6 and 9.8 CPU s, which scales to 0.03 cores a replica at the whole load.

Ranking by peaks first gained nothing, which thinned history had hidden:

| The quiet shard's day | Delay | Variation |
|---|---|---|
| Each promising hour read to its end | 246 | 449 |
| Hours put back in the queue, with twice as many sheets read each time | 222 | 352 |
| And flows passed over by their extremes, without their sketches | 114 | 193 |

I had expected the second step to gain most. But the leaders are busy flows, with a high peak in each of their minutes, so a day still takes about 2,000 reads.

## Episodes

A day's episodes are stored only as an answer to the same function that a replica without them calls, so replicas agree. At first any episode across
midnight sent its paths back to the hours. A clock that is bad all month does that, and so does every standby circuit after one failover. Runs are now cut and joined,
and moves come from the days' timelines. A bad clock's count of samples, which was always approximate, can differ by one for each midnight.

## The proof

| Option | Why not |
|---|---|
| Keep path seconds for 185 days | A watch would need its flows too |
| Hash each pack | Packs are joined, and replicas cut them differently, so a hash handed over today could not be shown again |
| Put roll-ups' hashes in later blocks | Headers expire, so each would have to carry an accumulator, and a commit would depend on upkeep. It would tie sums to the chain, which is still missing. |
| **Hash sums whose bytes do not depend on the tier** | Chosen. A test pins those bytes. |

A window that ends at half past made a report change when its minutes expired, so it could not be proved later. Path minutes for 185 days would be about 0.9 TB.
Hours keep the minutes of just the hours that are cut.

## Expiry waits for pools

After an upgrade or a restore, minutes can be past their retention before their hours have pools. They now expire by age only once they are pooled.

A model that read that change found one more way to lose them. They gave way as soon as the disk was full, even if another program's file filled it for a second.
That exception is now only for a cap that the network file sets. The default cap falls by itself after 2 to 4 hours of shortage, which ends the wait.

Above the cap, minutes still go unpooled, since the cap is the operator's limit and pooling a month can take days. Nothing false follows: the hours record that they lack the pool,
an answer names that time as expired and gives no short sum, and the watch's line is `inconclusive`. The `UnpooledMinutes` tests hold the first two.
