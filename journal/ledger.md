# One ledger for missing packets

**Problem.** 0.3.0 decided loss with six sets of rules, each of which gathered its own evidence ([loss or rewriting](loss-or-rewriting.md)).
They failed on plain networks. One stray a second hid over half of a 1% loss, a NAT on some flows hid an outage of the others, slow
packets got healthy taps blamed, and a moved subnet read as loss. A stricter checker, which holds each reason against the truth and
gates the loss found on each path, showed all of these in the emulator.

**Choice.** One account of a direction: matched, missing and strangers, by flow (`loss/ledger.h`). Rewriting, caught taps and moved
hosts are three readings of it. Witnesses enter it like records, so no rule for thin paths had to be written twice.

## It is more right, and not smaller

The aim was a third less code. The loss rules grew instead, from 1,283 lines to about 1,950, and 100 more compare headers. The
first version replaced the old rules at about their size. Each sweep of mixes then showed a network that conservation alone cannot
settle, because the two ends sample rewritten packets independently and most flows have one sample. I kept the larger design, since
it measures better. The rules for public NATs were left nearly as they were: I saw no way to fold them in that kept their tests.

## Catching a tap on all its lanes

A shard holds its own lanes' slices, and the headers of those lanes' sites.

| Option | Outcome |
|---|---|
| Read the busy lane's slices, or a third site's headers | Not built. One site's outage would delay the rows of lanes that it has no part in. |
| Collectors tell the probe, which says so in later batches | Not built. The first seconds are missed, and `analyze` would differ. |
| Compare the site's counts of frames | Not built. Doubling taps, siblings and a router's own packets all unbalance them. |
| The probe notices acknowledged bytes that it never saw | Not built. It is the only way for a site with one stage, and needs state for each connection. |
| Compare the hop samples of the site's edges and hand-offs | Kept. They were in the header already, and gained a tag for the source. Each batch is compared once, for all lanes. |

So a site with one stage is caught lane by lane. Witnesses make that enough for `leaky-mirror`: at 1 in 16 it had 12 false-loss
rows in 4 seeds without them, and none in 30 with them.

I first asked for a run of misses, so that strays would not catch a tap. `oversubscribed-mirror`, which drops 3%, then had 27
false-loss rows in 30 seeds at 1 in 16, all at the spell's edges. Each sampled miss stands for 16, so two now do, and once a flow
proves a miss the strangers of quiet flows count too. That left none, and 4 rows with the wrong reason.

## Very late packets

Within a bounded window, a packet 10 s late is a stranger in a flow that otherwise matches, which is just what a leaky tap leaves.

| Option | Outcome |
|---|---|
| Lengthen every verdict's reach by 8 s | Ten cluster tests failed, since recovery and replays reckon with that reach. |
| Read 12 s back whenever the strangers look ordinary | A live second waited over 30 s for an outage's backlog, in the simulation. |
| Judge with the usual memory, and again with the long one only if a few strangers changed a row | Kept. Collectors already keep that much for loose clocks. |

## A reason for not knowing

Random mixes showed rows that were rightly unknown but named a NAT that was not there, and others that were called lost because no
reason would have been true. `inconclusive` serves both. The checker still counts each such loss as hidden, so it is no hiding place.

On the same 1,000 mixes (`mix.py m 1000 --first 2000000`, `--one-in 0`), in mixes with each fault:

| Step | False loss | Untrue `packets_rewritten` | Untrue `tap_missed_packets` | Loss hidden |
|---|---|---|---|---|
| Before | 16 | 15 | 9 | 34 |
| The new reason for sampled pings, a surplus of answers and weak outside traffic. Stragglers do not show that a subnet stayed. | 14 | 11 | 5 | 32 |
| Also for a few strangers, and a surge that meets few losses | 14 | 9 | 5 | 32 |
| Pings amid loss. A blind tap's strangers do not count against a move. | 13 | 7 | 5 | 32 |

The changes within a step were not measured apart. Three more changed nothing in this set, and each was kept for one mix of another:
strays during an outage were taken for answers (40962), a traceroute behind a NAT was lost (40013), and so was the first second of
a move behind a NAT (40640).

Two mixes outside the set showed new faults, since fixed. Packets in flight passed for a surplus of answers and hid an outage (6301032),
and a tunnel's strangers spoke for its router's lost pings (6301100). So one set of 1,000 does not show that a rule is safe.

I expected the surplus of answers to settle a moved subnet behind a tunnel too. It did not, in mix 2000785. A move stays the largest
group of false loss: where the answers are cut off, or come from a public address, this lane's taps see what a black hole would leave.

## Wrong guesses

- **A host that matches is not translated.** True in the emulator. A second generator rewrites one flow in three of a single host,
  and three of its networks had false loss. A host's matches now protect it only where the strangers look like strays.
- **Strangers that far outnumber missing packets are no disguise.** True, but a moved subnet often sends about as many as are lost.
  Its replies give it away: they go missing and leave no strangers, while those to a NAT come out translated.
- **A flow that stops matching shows a dead tap.** It blamed a healthy tap in over 50 of 954 mixes, all with a moved subnet. The
  clause was deleted, since probes declare their own silences.
- **An outage can be cut out by the strangers' times.** Their delay is not known, and a slower carrier made false loss at its
  edges. A margin of packets is left there, by the share of traffic that is disguised.

## What was left

A lone packet beside a middlebox, and a public NAT on another lane, still gave wrong rows. [Alibis](alibis.md) have replaced the rules for both.
