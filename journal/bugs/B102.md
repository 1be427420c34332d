# B102: sites that return make healthy paths late

State: open. The causes below are mended, but `ten-sites` [still fails, and takes more memory](../../docs/performance.md#what-the-fixes-since-070-cost).

Found by the project's own runs, and repeated by a model tester: 1,648 to 4,311 late groups at the reference load, where 0.6.0 had none.

**Causes.**

1. The last seconds of the outage are still live when the sites return. As the oldest they went first, so every shard was at once 4 or 5 s behind, and probes were told of [late scouts](../late-scouts.md).
2. A loss on a healthy path then waited until all input near it had been scouted, the backlog too. A calm cluster never waits for that, and a late one gives the backlog no time.
3. One lane to a returning site put the healthy tap's review under the backlog's rules, for all its lanes.

**Fix.** A lane that is catching up has its overdue seconds judged after those that came on time. Collectors say which unread seconds are owed, because their input came on time,
and a tap that was in touch waits only for those. What a shard sheds, or finds unread as it changes hands, counts as owed. [The decision](../late-scouts.md#only-input-that-came-on-time) has the figures.

**Cost.** A returning site's last seconds before its return come later under strain. A leak that only a backlog shows no longer excuses a loss at a tap that was in touch, just as in a calm cluster.

**Left.**

- A shard that is 8 s behind still moves its seconds to the backlog unscouted, and losses near them wait for it.
- A shard that changes hands during a catch-up owes all that it finds unread, the backlog too.
- A row that waits only for a review has nobody in `waiting_for`. Reports take a name there for a probe whose records are missing, so it needs a field of its own.
- The backlog itself is no quicker.

**Test.** `ReturningSites.HoldUpNoLossOnAPathThatStayedInTouch`. No earlier test had late scouts and a backlog at once.
