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
| Witnesses for busier directions of a small site | Not built. It would settle what is left below, but at 8,000 packets a second 1 in 16 would cost nearly what 1 in 1 does. |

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

## Wrong guesses

- **An outage lowers the far count and rewriting does not, so counts will settle outages.** They have slots of 250 ms, and a
  loss is hidden only at an outage's edges. The packets with an alibi mark those to the millisecond.
- **A flow's alibi needs a match while strangers come.** With one stray, every flow near it had none, and one stray hid 25 losses.
  Matches on both sides, with no stranger between, now do too.
- **An outage is a gap between matches.** Slow packets outlast it, and cut its end into gaps in which a disguised packet may pass too.
  The loss beside a gap now sets how far inside a packet must be.
- **A surge of outside traffic is what exceeds the quietest slot.** Another lane's traffic starts and swings, and that hid whole outages.
  The median of calm slots was no better. It must exceed all of them, and either be tied to the missing packets or be as large as they are.
- **Strangers beyond the missing packets are a surplus.** Copies and the window's last packets are not listed as missing. With two
  carriers, half of a tunnel's strangers were spent on other flows' loss.

## It is not smaller

These rules went from 1,149 lines to about 1,600, and `rewriting.cpp` is a little longer than it was. The growth is the shared alibis, and two
rules for windows with little traffic, which each removed about 3 wrong mixes in 30,000. The ratios of 4 and 16 missing packets to a stranger are still chosen, not derived.

## What is left

- **Sequence rewriting of a few flows, on a sampled lane that is too busy for witnesses.** If the far stage samples none of their
  packets within seconds, a missing one is lost: about 4 mixes in 30,000. No count shows it, since addresses and sizes are kept. A NAT can
  do the same more rarely. Doubting every quiet TCP flow that loses two packets would name an untrue cause about as often, by my estimate.
- **A lone packet beside a middlebox.** When sampled, nothing ties it to a stranger or rules that out. It is unknown, and such a path
  falls short of finding 99% of its losses.
- **A lone packet whose server hears from outside just then.** Another lane's NAT does that by chance. Calling it lost would be wrong
  more often than once in a million.
