# Alibis: loss beside a middlebox

**Problem.** 30,000 random mixes of faults on 0.4.0 had about 300 with a wrong row from the rules for rewriting. Most named
`packets_rewritten` for an outage beside another lane's public NAT. About 70 had false loss under NAT, IPsec or sequence rewriting.
[The ledger's](ledger.md) rules had grown by one threshold for each mix that failed, and none had a stated chance of error.

**Choice.** Three questions, asked apart.

| Question | Answer |
|---|---|
| Is a middlebox at work? | Only if the strangers show a mechanism: a tunnel, a shared end, the same TCP flow, or flows that lose more than chance allows. Otherwise each excuses one packet. |
| If so, which missing packets are still lost? | Those with an alibi: their flow got through meanwhile, or they left well inside an outage that such packets prove. |
| Is it named? | Only if six strangers are explained, and outnumber those in flows that cross. Otherwise the reason is `inconclusive`. |

Outside traffic gets the same alibis. Since it is ordinary, the matched flows are its control group: it counts where it follows the
missing packets more than them.

Two estimates replaced tuned numbers. The odds of ordinary loss come from flows that match, each less its first match. And the loss to expect among
flows that never match is those odds times the number of flows that match exactly once, which holds for any mix of flow sizes.

## Evidence from the probe

| Option | Outcome |
|---|---|
| All witnesses of a quiet direction, while the batch has under 1,024 entries | Kept. Up to 500 packets a second are then judged as at 1 in 1, with exact times. A busy probe's batches do not change. |
| A bit for each outside end beyond the 32 named | Kept. It proves that a server heard nothing, and replaced three rules that guessed so from the named ends. |
| Counts of ESP by sender | Kept. They show a tunnel whose packets were all passed over. |
| Counts by source subnet, to show a NAT's address | Tried and dropped. It did not settle the one mix that it was for, and took about 4% of the matcher's time. |
| Near count less far count, as the true loss | Not built. A packet may count in the next slot, which at 2,000 a second blurs the sum by more than one sample stands for. |
| Witnesses for busier directions of a small site | Kept, after first being rejected for its cost. [See below](#a-few-rewritten-flows-on-a-busier-lane). |

## What each step gained

Sweeps of `scenarios FILES --seeds 1 --one-in 0`, in mixes. Other rules changed meanwhile, so a figure may include their gains.

| Step | Mixes | Before | After |
|---|---|---|---|
| Alibis for strangers, with whole quiet directions | The 300 that these rules had wrong | 300 wrong | 147 |
| Alibis and the control group for outside traffic | The same | 147 | 29 |
| Tunnels in crossing flows, a NAT known by its address, earlier strangers, counted ESP | The 22 with false loss among 4,856 fresh ones that rewrite | 22 | 2 |
| A surge must fit the missing packets | 151 short ones with a public NAT | 151 short | 73 |
| Copies are no surplus | 286 short ones with other rewriting | 286 short | 243 |
| A moved subnet's answers are no strangers | 121 with a moved subnet | 63 short | 52 |
| All | 912 with a site's NAT, IPsec, sequence rewriting or strays | 33 wrong, 139 short | 0, 51 |
| All | 314 with a public NAT | 37 wrong, 49 short | 0, 16 |

The changes within a step were not measured apart.

## A few rewritten flows on a busier lane

About 4 mixes in 30,000 still had false loss. A middlebox took a few percent of a lane of some 2,000 packets a second, and the far stage
happened to sample none of them. The ends pick rewritten packets independently, so if a window samples 5 on average, none is a stranger once in 150 times.
No rule can help: one lone flow's missing packet looks the same when it is lost.

| Option | Outcome |
|---|---|
| Counts by subnet, or by flow | Not built. Sequence rewriting keeps addresses and sizes, and no count is exact to one packet at a slot's edge. |
| A tag from each of a few TCP flows that a hash picks | Not built. By estimate 4 flows a slice miss a middlebox on 5% of flows in 1 window of 140. They would add about 0.36 byte a record at the reference load, and a flow hash to every frame. |
| Select on bytes that rewriting spares | Not built. Both ends would then keep the same packets, and each missing one would have its stranger. But without sequence and acknowledgement numbers, a flow's bare ACKs over IPv6 are alike, so sampling would keep all or none of them. It would not help with NAT, and old and new probes could not be compared. |
| **Busier directions share the room that a small batch has left** | Chosen. It needs no new format and no new rule, and helps with NAT and tunnels too. |

The ceiling is the one that quiet directions already had: 1,024 entries a batch, or about 37 KB/s. More probes now reach it. A probe with 4,096 packets a slot
or more is unchanged. With four directions of 2,000 packets a second, about a quarter of the packets are listed, so a window has some 20 chances of a stranger where it had 5.

| Runs | Before | After |
|---|---|---|
| 150 seeds, sequence rewriting of 5% of hosts, 4,000 packets a second, `unkept_apart` | 17 wrong, 16 short | 0, 0 |
| 17 mixes that were wrong beside a middlebox | 17 wrong | 0, or 1 with `unkept_apart` |
| 2,000 fresh mixes at 1 in 16 and 400 packets a second or more | 1 wrong, 81 short | 1, 87 |
| CPU for 10 runs at 4,000 packets a second, emulator included: no loss, and 2% loss | 1.5 s, 1.4 s | 1.7 s, 2.2 s |
| The same for the 150 seeds, where every verdict meets rewriting | 30 s | 113 s |

Four of the 17 are at 1 in 1, and were mended by another change. With one match, or a few on one carrier, the range of usual delays had almost no width, and a
tunnel's packet that was 4 ms faster excused nothing. The allowance for unseen delays now grows with the delay itself.

The emulator distorts both mix figures. A route of over 1,000 packets a second lacks its unkept packets, so a probe seems to list all of it. That flatters the wrong rows, and makes strays
16 times too large a share. Of the 13 mixes that became short, 3 stay so with `unkept_apart`.

I expected more witnesses to cost only bytes. But they show more strays too, and each hid a loss: `strays` at 1 in 16 fell from 98.7% of its losses found to 89.6%. On a busier lane, under 20
strange witnesses with no kin among the missing packets now excuse nothing, and it finds 99.8%. A middlebox that changes both ends of a few flows is thus seen only by samples, as before.

I also let a tunnel's packet excuse the last 400 ms when nothing matches. One keepalive a second then hid a third of a blackout, so that went.

## Wrong guesses

- **An outage lowers the far count and rewriting does not, so counts will settle outages.** They have slots of 250 ms, and a
  loss is hidden only at an outage's edges. The packets with an alibi mark those to the millisecond.
- **A flow's alibi needs a match while strangers come.** With one stray, every flow near it had none, and one stray hid 25 losses.
  Matches on both sides, with no stranger between, now do too.
- **An outage is a gap between matches.** Slow packets outlast it, and cut its end into gaps in which a disguised packet may pass too.
  The loss beside a gap now sets how far inside a packet must be.
- **Lost packets mark an outage's start to the millisecond.** A witness's time is rounded down by up to 16 ms, so one lost in the outage gave its alibi to a
  NAT's packet that left 2 ms before it. The start now allows for that step.
- **With no match, a tunnel's packet is the last one that left.** Beside a public NAT of all other flows it was not, in 2 mixes of 30,000. If the others' servers hear from
  outside just then, it may be any of the last 400 ms. With the change above, 433 mixes beside a middlebox kept their 0 wrong and 34 short.
- **A surge of outside traffic is what exceeds the quietest slot.** Another lane's traffic starts and swings, and that hid whole outages.
  The median of calm slots was no better. It must exceed all of them, and either be tied to the missing packets or be as large as they are.
- **Strangers beyond the missing packets are a surplus.** Copies and the window's last packets are not listed as missing. With two
  carriers, half of a tunnel's strangers were spent on other flows' loss.

## It is not smaller

These rules went from 1,149 lines to about 1,600, and `rewriting.cpp` is a little longer than it was. The growth is the shared alibis, and two
rules for windows with little traffic, which each removed about 3 wrong mixes in 30,000. The ratios of 4 and 16 missing packets to a stranger are still chosen, not derived.

## Listed whole, but not for long

With more lanes listed whole, 5 of 378 mixes at 4,000 packets a second had new false loss. They showed only once the emulator made all unkept packets at that rate.
A far witness counts as a stranger only if the near stage would have listed it throughout the 4 s before the window. So one partly listed slot there halved the strangers, while the
window still passed for complete, and a missing packet with no stranger was lost. Such a window now counts as sampled. Doubting every busier lane also mended the five, but would have left the same fault on thin ones.

## What is left

- **Sequence rewriting of a few flows, on a lane with no witnesses or too few.** That is a lane of a probe with over 16,000 packets a second, one of over 4,000
  itself, or a window that an outage leaves under a second of traffic. If the far stage lists none of their packets, a missing one is lost. A NAT can
  do the same more rarely. The mixes' sites are too small to show this often. Doubting every quiet TCP flow that loses two packets would name an untrue cause about as often, by my estimate.
- **A lone packet beside a middlebox.** When sampled, nothing ties it to a stranger or rules that out. It is unknown, and such a path
  falls short of finding 99% of its losses.
- **A lone packet whose server hears from outside just then.** Another lane's NAT does that by chance. Calling it lost would be wrong
  more often than once in a million.
