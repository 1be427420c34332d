# The loss rules in detail

[Matching](../docs/matching.md) gives the rules that a reader of rows needs, and defines the terms. These are their exceptions and thresholds, for those who change the code.
[Traces and cover](cover.md) and [Whose tunnel is it?](whose-tunnel.md) say why they were chosen.

## Traces

Traces are ignored for a flow whose delivered packets have traces too, since somebody else must be sending the same data. They count again if far more of its missing packets have them.

A packet leaves no trace if only a watch sampled it, if the probe had no bandwidth left for the trace, or if the far probe ran 0.6.0 or earlier. Such a packet is unknown in any of these cases:

- Its flow is seen to be rewritten.
- One of its ends heard from an outside address while the flow did not cross.
- Its flow never crosses, and there is a NAT or the batch is from such an old release.

## Alibis

A slower tunnel stops and resumes at other times than the lane does. So the packets that its frames could hold are not well inside an outage.
Where strangers are only sampled, a gap in them gives no alibi to a flow that never crosses.

Two matches on either side of a packet give it an alibi if they are under 250 ms apart. They do not if the flow has lost a run of 6 packets while cover came, since twins and copies blur when it changed its way.
A match gives no alibi at all in these cases:

- It may be a twin's arrival.
- It has 10 missing packets of its flow on either side, as do all the flow's matches beside the cover.
- Its flow, server, port, host or protocol has about as many strangers as missing packets.
- The lane's own tunnel has taken every flow. That means that nothing crosses for half a second and 20 packets, and the tunnel brings two frames for every three that are missing.
- Its flow then stops, or has only just started, and the cover may have changed by as much.

## Chance

The test expects twice as many missing packets as the lane's other loss would give, since loss comes in bursts. What is missing must then have a chance of under 1 in 100.
For strangers, and for a tunnel that is new or tied to the lane, 1 in 5 will do if the frames are from half to four times as many as the missing packets.
Even if the test fails, a flow that never crosses is excused when its own run of missing packets is beyond chance.

The lane's own tunnel and a new one are also weighed without the flows that were gone while no cover came, such as a moved subnet's.

## Outside tunnels

An outside tunnel is **tied** to the lane if it brings more than one frame, and the lane lacks two packets for every three of its frames at some delay. That allows for fragments.

| A tied tunnel that | Is treated so |
|---|---|
| Has lately begun, doubled or ended | It counts as the lane's own. |
| Is steady, and began with the lane's traffic or keeps time with its missing packets | It is spared the test of chance, but needs a frame for every 4 missing packets. |
| Is steady, and could hold over half the packets of the flows that never cross | It may take just one direction of a flow. A flow with several packets missing and none delivered is weighed over the last 14 s. |

The first two must still pass the test of chance if they bring over four times as many packets as are missing with no alibi, since they may be a third site's.
In `wan`, a new tunnel that also passes the source's hand-offs is never the lane's own. Any other steady tunnel is taken not to carry a flow whose answers cross in the clear.

Packets that an outside tunnel may have carried are always `inconclusive`. A tunnel between the sites' own addresses gives `packets_rewritten` once it has brought 6 strangers.

## Where the rules are

A packet that both stages saw once, at an ordinary delay, is **plain**. It is counted and timed, and meets no other rule, whether or not its flow is watched.

| Question | In `src/match/fate` |
|---|---|
| Was it seen once at each stage, at an ordinary delay? | `plain.h` |
| Which records are one packet under other headers? | `../input/lookalikes.h` |
| Which arrival is whose? | `twins/pairing.h` |
| On which leg was it lost? | `../legs/steps.h` |
| Whose is a tunnel? | `loss/whose_tunnel.h` |
| Is a missing packet lost? | `loss/loss.h`, which keeps a `ledger.h` and asks `rewritten.h`, `cover.h`, `relayed.h`, `caught.h`, `cut_off.h` and `answered.h` |

    sojourn scenarios                        # wrong answers and loss found, against the emulator's truth
    build/bin/matcher_bench live             # as a collector calls it, at the reference load
    bench/matcher_vs_duckdb.py               # the same records through the `duckdb` program
