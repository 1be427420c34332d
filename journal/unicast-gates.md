# Steps of unicast that the sightings leave in doubt

## The problem

A hub's lone frame is a coming, or a going whose coming was missed. The tracer chose by what the flow's other packets had done, which is wrong when a flow moves or a tap returns. Three more finds put loss on a leg that nothing showed the packet to have taken: [sawyer-5](bugs/fixed/sawyer-5.md), [sawyer-11](bugs/fixed/sawyer-11.md) and [sawyer-15](bugs/fixed/sawyer-15.md).

## The gates

They are in `match/legs/unicast_steps` and `StepBook::decide`. Only packets that are not plain reach them.

| Gate | Ends |
|---|---|
| Beside a blind or leaky hub, a packet with a lone frame takes the search of ways, and only what they share is booked | `routes` 131000387, and 3 of the 4 wrong mixes below |
| Twins' frames at a hub that saw one side are repeats of both steps | `routes` 870000070, we infer; it was not run without this gate |
| No step loses a packet while a tap that ends it is off | sawyer-15 |
| A leg from a sound hub loses only what was seen to come, by an exit that leads on | sawyer-11 |
| Clocks that are sure order a hub's two sides, where the file allows either order | sawyer-5, and what was left of [mason-9](bugs/fixed/mason-9.md), with the drops in the transit |
| A packet whose host may have moved to the hub is a repeat of the transit | Mix 430000108 |

In 300 mixes with one or two hubs and a faulty tap there, 4 had a wrong row before and 1 after. In that one a tap misses both sides of a packet unawares. Of the loss that was owed, 99.994% was found both times.

## Wrong guesses

- **The search was used for every lone frame.** A hub with only one side tapped then had no first leg's delay, since the search lets two carriers meet wherever a tap has no like. The gate now leaves such a hub to the file, and drops ways that change carriers if another does not.
- **A doubt named the leaky taps of its own ways.** Often that was the healthy one of two suspects. It now names all of the hub's.
- **Every unknown packet that ended at a hub became a repeat.** One that later crossings show to have been meant to cross stays in `sent`.

## The invariant

`tests/system/test_step_accounts.py` makes each packet a flow of its own, so that flow rows are its accounts. No sighting is in two `sent`s or in no row, and the steps lose what `wan` does, or doubt it.
Its first run caught a fault of the fix below: with a hub's tap blind, scattered loss of one-datagram flows was unknown in `wan`.

Lasting repeats gave no incident and no verdict. But `way_unknown` names the row's own probe, so reports counted every such second as blind. They no longer do.

## A hub's balancer

[assayer-6](bugs/fixed/assayer-6.md) asked the hub only about many packets of one server, or after 14 s of silence, so that `wan` would seldom wait for it. That chose time over the truth. The hub is now asked about the last packets of any datagram flow.
**The cost:** while a hub's probe is away, `wan` waits in each second in which a thin flow lost its last datagram, and throughout the outage of a one-way path.
[chandler-7](bugs/fixed/chandler-7.md) needed a control, or a hub's failure would hide the outage that it causes: TCP flows that die together with the datagrams show a drop. A first version asked for a TCP server that vanished whole, and mix 871495 had none.

## The backbone

Seeds 60623 (40 sites at 5%) and 7311 (100 sites at 0.5%) show their faults through `sojourn scenarios`, with 8 and 61 wrong rows. Those that were printed were a group's, whose way past a hub was picked. Both have none now. The search of ways was not run on them without the gates, so we infer that it is the fix.
