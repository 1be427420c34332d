# Telling every lane that a tap lacks packets

**Problem.** A verdict reads two sites. A tap's fault often shows only on a lane to a third ([K17](bugs/fixed/K17.md), [K18](bugs/fixed/K18.md), [K41](bugs/fixed/K41.md)), and so does a moved host
([K21](bugs/K21.md), [K100](bugs/K100.md)). Filters and bundles were missed even on the lane that showed them: of 72 model-made captures with a thinned or filtered tap, 0.6.0 fails the test on 41.

**Choice.** Scouting is kept apart from judging, and its finds reach verdicts only as saved input. [The manual](../docs/leaky-taps.md) has the rules.

## A backlog

| Option | Outcome |
|---|---|
| The verdict reads the tap's other lanes itself | Not built. With over three collectors they lie on other disks, and they are deleted once final. A dead third site would hold every lossy second for 6 hours. |
| The probe sends a postscript after its backlog | Not built. A replayed probe has exited before the next file starts. |
| Collectors pass notices round in memory | Not built. Two replicas could give different rows. |
| **A review in etcd, closed once** | Kept. How long to wait is then a matter of patience, and no verdict depends on it. |

- At first each lossy second was judged twice, before and after its review closed. `overload` seed 2, which 0.6.0 only just passes, then broke `progress`. A second is now judged once, as if the review were closed,
  and its finding waits. Beyond 2 MiB a shard it is still judged twice. That cost was not measured at the reference load.
- At first a second under 13 s old was closed at once. After a 20 s outage, 170 of 380 missed packets were then lost. It now waits for the probes that are heard.
- At first every second waited 5 minutes for those. Beside one site that was heard and slow to catch up, neither a 30 s cut nor a 3 s blip elsewhere was final 70 s later.
  Patience now depends on the second's age, and on whether its own probe has a backlog (`ReviewPatience`). The price is that a leak which only the slow site shows is missed, as it is in live seconds.
- At first only lossy seconds were closed, so a review grew by a range for each, and 16 reviews of any size went into one transaction, the lowest ids first. Sizes are now bounded, and probes take turns.

In one run each of `bench --sites 6 --fraction 0.1 --duration 70 --cut-sites 2 --cut-for 25`, on a busy machine, the backlog was final 3.85 s after the return (0.6.0: 2.42 s).
Collectors took 0.39 cores (0.35). That includes other changes made at the same time.

## What notices gain alone

One build, with notices heeded or not, through `analyze`. It predates the mends under "Wrong guesses".

| Mixes, each with a tap that misses 15% for 2 s | With false loss | Owed losses hidden |
|---|---|---|
| 300 with 40 or 400 packets a second | 4 → 2 | 10 → 16 of 52,969 |
| 317, mostly with 40 packets a second in 5,000 flows, and whole stages leaking | 16 → 1 | 725 → 733 of 20,338 |

In 100 mixes with a tunnel or a failover, notices from other lanes changed nothing.

Of the three that were left, 71003243 and 71003491 have copies over two carriers with one delay. A missed copy leaves no stranger, and a window had only 1 to 3 among its samples.
Pooling those over the lane's flows changed nothing. Reading the witnesses too (`twins/missed_witnesses.h`) mends both:

| Mixes with two carriers | With false loss | Owed losses hidden |
|---|---|---|
| 86 with a leak | 3 → 0 | 53 → 53 of 9,983 |
| 130 fresh ones from `mix.py` | 0 → 0 | 43 → 43 of 102,355 |

71000632 is still wrong by one packet, and has false duplicates. Most of its lane is runs of identical packets, of which a missed one is no stranger. Leaving those out of the test for lone flows did not help:
three strangers stand against 31 missing packets, mostly of a true outage, and strays would give as many.

## Rules tried without

| Switched off | Outcome |
|---|---|
| `excuse_unseen_flows` | No false loss more in those 617 mixes, and its tests pass. Deleted. |
| Misses among lone flows, with two taps that both leak | One more mix with false loss. Both kept. |
| The audit within a site | Seven unit tests fail. Kept, since it needs no third site to be in touch. |

## Wrong guesses

A notice spreads one lane's mistake to all, so it needs better evidence than a suspicion on that lane.

- **Strangers from hosts that the tap sees are enough.** A firewall's resets then hid loss in 5 of 8 runs. They must be in flows that it sees: 0 of 8, and no mix lost by it.
- **One miss is enough.** A rewritten packet with no partner, or a clock that lies, got healthy taps doubted in two named scenarios.
- **Samples show every clock that lies.** On the thin lanes of 16 sites, one probe that was 700 ms early got healthy taps doubted all over: 84.9% of owed losses were found.
  Now that witnesses must show the strangers' probe to be on time, 99.9% are, as in 0.6.0.
- **Whatever a third site sees is bound for a host there.** A moved host's answers named its clients. Frames whose answers have passed more routers are left out.
- **Only a third site's edge shows a move.** Packets that were dropped just inside the new site then stayed lost (mix 6002822).
- **Strangers that a tunnel could hold say nothing.** One busy VPN then left 28 of 48 thinned taps vouching. They now excuse loss that takes whole flows. So do strays that may be a scan.
- **Missed copies on two carriers should give notices.** Built in c37a2561 and removed in 53eb532e: ten mixes with wrong rows from twins were the same without it, and the three with false loss kept it.
