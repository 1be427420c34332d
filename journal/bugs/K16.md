# K16: Some fresh mixes have a wrong row

State: its listed mixes are fixed or limits, and fresh ones can still be wrong.

The project's own runs found it: 34 of 30,000 at 0.5.0. The checker has since lost excuses ([K89](fixed/K89.md), [K91](fixed/K91.md)), and the mixes have grown harder ([K87](fixed/K87.md)).

| 2,500 full mixes | Wrong | Only an untrue reason | False loss | Other | Short |
|---|---|---|---|---|---|
| From 8000000, at 7510b10 | 37 | 26 | 9 | 2 | 116 |
| The same, after the fixes that they led to | 24 | 19 | 4 | 1 | 111 |
| From 9000000, at 87f2e13 | 25 | 13 | 6 | 6 | 99 |
| From 14000000, at f0ae018 | 30 | 21 | 4 | 5 | 115 |

No fix was made for a mix of the last row, and none of them has a delay outside its bound. Its five others are a double count, a short count with false duplicates, a hidden loss,
and two with good clocks degraded. We ran 29 of the 30 at 1f826ec too, and all were wrong there. So the rate is no lower than it was: each fix mends one mix in a thousand or fewer.
Of 352 mixes from 5000000 with three faults and a trailing tap, 6 were wrong and 4 are.

The untrue reasons are all `inconclusive`, and those traced are [background](background.md)'s. Most of the false loss is beside a leaky tap ([K17](fixed/K17.md), [K18](fixed/K18.md)).

**Fixed.** [K27](fixed/K27.md), [K42](fixed/K42.md), and these:

| Mix | Cause | Test |
|---|---|---|
| 8001030 | A tap's copy had a lower hop limit than its packet, and passed for proof that so low a limit gets through. An expired packet was then lost. | `a-taps-copy-has-a-lower-limit-than-an-expired-packet` |
| 5000259 | A twin at a trailing tap had left before its sighting, so its torn arrival was overlooked. | `torn-twins-at-a-trailing-tap` |
| 11001623 | A failover showed a hand-off's leak by its missed copies, and the strangers that showed it 2 s earlier were then not asked. Missed twins counted as duplicates. | `a-leak-begins-before-a-failover-shows-it` |
| 11002253 | A run lost its last packet, and the one before was slow. Its arrival was timed for the lost one, 0.6 ms faster than any neighbour, which was not odd enough to be doubted. | `a-run-loses-its-last-packet-after-a-slow-one` |
| 8001217 | A site's only samples were one pair of twins, so nothing showed that its tap repeats. But a quiet direction lists each unsampled packet once and counts every frame, and the two now show it. | `witnesses-show-that-a-thin-tap-trails` |
| 9000928 | A stream of close runs made a probe seem to double, and one pair of twins 11 ms apart then made that a habit of late copies. | `a-stream-of-runs-feigns-no-late-copies` |
| 12000805 | Twins at a doubling tap were four frames there and two at the next stage, which passed for proof that the tap makes four. They were as far apart at both. | `twins-at-a-doubling-tap-are-no-four-frames` |
| 59 | A later stage's torn arrival was sought within the segment's axis error, and not that stage's own. | `test_mixes.py` |

**Two carriers' copies passed for an edge's habit** (11001074). An edge that gets both copies of all that comes in seemed to repeat every packet. Twins going out then counted once, and a heartbeat's `sent` was halved:
in 4 of 200 mixes with a heartbeat over two carriers. Frames that the site's hand-offs brought, one by each, now say nothing of what goes out. The tests are `two-carriers-copies-coming-in-*`.

**A late copy beside a fast clock** (14000467). A second carrier's copy took 2.5 s. The hand-offs saw it leave just before the window, but the edge's clock was 86 ms fast and put it inside. So it was no stranger, `ingress` did not
read back, and it counted twice. A sighting within its stage's axis error of the window's start now counts as none there. Our first guess, that `Origins::overdue` trusted the edge's time, changed nothing.
The test is `a-fast-edge-hides-that-a-late-copy-left-before-the-window`.

**Witnesses that only one side counted** (14000397). A witness is missing if its own probe listed it, but a stranger only if every near probe would have. One of two hand-offs had just too
many frames to list any in half of its slots. Behind a firewall that edits TCP the lane then had 1,571 missing packets for 255 strangers, and flows with so few strangers passed for dead. Where the near stage lists
unevenly, only samples were then weighed against the strangers. Of 150 mixes made for it, 10 had false loss and none has. 99.785% of their owed losses are found, where 99.802% were. [fresh9-1](fixed/fresh9-1.md) narrowed that rule.
The tests are `a-sibling-lists-no-witnesses-*`.

The last three of those in the table came from 3,051 mixes chosen for 40 packets a second with twins or copies, from 13000000. They took those with a wrong row from 33 to 26, and the short ones from 146 to 118, and made none worse.
In most of the 26 a thin tap leaks, and misses a twin or an arrival.

**Looked at, and not fixed.**

| Mix | What happens |
|---|---|
| 14000526, 21003147, 21004280, 14002375 | A tap leaks at 40 packets a second ([K18](fixed/K18.md)). Each is right once the leak is taken out. Taking out another fault mends only 14002375, without its pings. |
| 21005098 | An edge begins to leak while its way back is in an outage ([K17](fixed/K17.md)). It takes both. |
| 14001844, 9101685 | One of two taps leaks beside 10% loss, on a lane of 12 flows ([K17](fixed/K17.md)). Only taking out the leak mends them. |
| 7709760 | False loss, since traced and fixed ([K44](K44.md)). |
| 7706938 | One heartbeat too many is delivered, beside packets that take up to 2.5 s. No fix was tried. |
| 14001085 | Two rows with good clocks are degraded, at a hand-off whose copies trail beside two carriers. No fix was tried. |
| 31000378 | A twin that took 1.7 s is timed at the usual 54 ms, where 3% of packets take up to 4.5 s. We think that its sibling arrived just when it was due. No fix was tried. |
| 7712496 | A twin that took 12 s is taken for its sibling's copy. |
| 9000921 | A heartbeat of 10 ms passes a tap whose copies trail by up to 50, and the run is one packet short. Its frames never pause, so which are copies depends on where a window begins, and two seconds need not agree. |
| `k16-*-of-a-beat-over-two-carriers` | A heartbeat of 10 ms goes over two carriers on a thin lane. One mix has a false loss of one beat, and the other a delay outside its bound. They are 2 of 200 mixes made of such heartbeats. No fix was tried. |
| `k16-*-of-a-beat-at-a-*` | A heartbeat over two carriers also passes a tap whose copies trail. Of 120 such mixes, 20 are wrong, and as many were before this round's last fixes: 9 with a double count, 5 with false loss, 5 with a short count. Some are off by a beat in the whole run, like 9000921. In the thinnest, each beat counts twice. No fix was tried. |
| 12003671 | Both ends of a hop leak, and each misses another packet of one run. The rest pair up, and one is 2 ms slow. |

**Tests.** `tests/known/mixes/k16-*`.

**End.** The heartbeats, 9000921 and 14001085 are mended by [repeats](../repeats.md), which also lists what is left. They are `k16-*` in `tests/system/mended_mixes`.
In 7712496 both twins were held up, and the first had left before all that a verdict reads. The second is now a repeat.
7706938 is a limit: all 89 arrivals of 88 timely beats have a usual delay, so a late beat landed on a lost one (`SecondTruth.ABeatThatIsLateAndLandsOnALostOneLooksLikeThatOneDelivered`). 7703608 is [K29](K29.md)'s limit.

**Tunnels.** Thirteen mixes with false loss beside a tunnel are mended by [counting its frames](../unlisted-tunnels.md). They are `fresh-false-loss-*` in `tests/system/mended_mixes`.
