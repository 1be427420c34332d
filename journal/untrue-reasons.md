# The last listed mixes with twins, strays and moved subnets

**Problem.** [3,000 mixes](closing-wrong-answers.md) and [the twins' tail](twins-tail.md) left wrong rows that no tunnel or VPN user explains. Each was traced by printing every packet's sightings and the line that gave it up.
That also showed where the rise in untrue reasons came from: most of those mixes were decided by the rule for cover, which is not the subject here.

Each mix is in `tests/system/mended_mixes`. Add 120000000 to the short numbers.

| Class | Mixes | Change |
|---|---|---|
| A leak takes part of a close run, and leaves no stranger | 2918, 71000632, 52007811, 140005801 | In a flow that sends runs, an extra far frame is no duplicate. Runs do not count as packets that could show a leak, and set no limit on clocks. |
| An edge folds two carriers' copies, and a hand-off missed the first | 52002009 | It passed once hop samples with folded copies timed nothing. That change was not tried alone. |
| Runs pass for a tap's habit | 433, 1586, 150000720 | A thin lane votes over its whole window, a stage in between is asked, and three frames are a run unless nearly every record has copies. |
| One twin's copy passes for another twin | 2054, 2799, `k16-a-lost-beat-*`, 140002028, 140002158 | It is untimed, unknown or a repeat. |
| A heartbeat crowds out the packets from which a probe learns | `k16-a-fast-beat-*` | It counts once. |
| A hand-off misses one carrier's copy | 52005315 | An edge's frame too many, just when it was due, makes it `inconclusive`. |
| A cause is named that the evidence does not single out | 209, 627, 726 | A few strays are no `address_moved`, one subnet says nothing of a tap's ports, and a like trace is no twin. |
| Browsers' bits pass for answers | 1039 | They must be beyond a chance of 1 in 1,000, not 100, and askers that chance explains do not count. |

2641 is of the last class and is a limit. Three of a subnet's four askers have their bits set, two of them slot after slot, as true answers would set them (`OutsideEnds.TwoTruths*`).

## Do the fixes generalise?

Not measurably. Such mixes are rare, and the fresh ones were wrong in other ways.

| Mixes with a wrong row | c1abcd0a | After |
|---|---|---|
| The 16 listed ones | 16 | 1, the limit |
| 282 fresh thin ones with two of: a leak, runs or a heartbeat, a tap's copies, two carriers | 2 | **3** |
| 300 fresh ordinary ones, from 160000000 | 2 | 2 |

The third of the 282 was our own doing: the rule for 52005315 blamed a healthy hand-off while its partner was blind. All three were mended afterwards.
The two of the 300 have four untrue reasons each. 160000173 is right without its VPN user, and 160000185 has a moved subnet. Neither was traced further.
Both builds found the same share of owed losses, 99.900% and 99.948%, and took 230 CPU seconds on the 300.

## Which rules can go

We switched off 28 of the twins' rules, one at a time. The matcher's tests need 18. Of the other ten:

| Rule | Without it |
|---|---|
| `arrive_as_one` | No test fails, and 342 mixes have no more wrong rows. Deleted. |
| `doubt_copies_in_a_torn_run` | 4 of 60 mixes chosen for these rules get a short count. One is now a test. |
| `doubt_surplus_copies` | 71003491 gets false duplicates. |
| `flows_coming_back` | One mix leaves too many copies as repeats. |
| Six others | Tried only together with the rest, which broke two mended mixes. Kept. |

`shortcuts` is deleted too, but for its case of a packet that vanished. So `twins` went from 5,468 lines to 5,323, without tests. A rule that no test needs was more often untested than needless.

## A second pass

Of 1,200 mixes with detours (700 from 211000000 and 500 from 212000000, with `--detours 1`), 21 had an untrue reason and nothing else wrong. We printed the line that gave up each packet, for those and for the known mixes.
In 19 of the 21, real loss was `inconclusive` beside a new outside tunnel, which was mostly a third site's. That class remains. The rarer ones are fixed, and each mix is in `tests/system/mended_mixes`.

| Mixes | Wrong | Cause | Change |
|---|---|---|---|
| 72000376, 120002597 | Part of an outage was `inconclusive` | A packet that left during the outage had a twin that arrived before it or after it. So the path seemed open, and a subnet seemed singled out. | Such an arrival does not show when the path was open. |
| 2020 | Healthy hand-offs were named | An edge's tap doubled every frame, and its clock was loose. So its two frames passed for two carriers' copies, 150 ms apart. | Frames that the edge folded into one record did not come that far apart. |
| 211000510 | `address_moved` at a leaky tap | A host's first packets were missed, as were some of its answers. | It is `inconclusive` if other answers match among those. |
| 201000190 | A delay 19 ms too long | The first tap missed a twin just after its capture began. The strangers that would show the leak were put down to that start. | For 650 ms after any blind spell, an odd delay is checked against the hand-offs' count. |
| 212000083 | A delay 2 ms too short | A free clock stepped 80 ms into the traffic. The few hop packets before that were dropped as twins that the tap had missed while it was off. | They are kept if it was off too long before. Our first guess, that sampling had passed over them, was wrong. |
| 211000578, 213000072, 213003511 | Packets in the wrong seconds, with no error stated | Traffic both ways was taken to place a capture exactly. In the first, a round trip of 660 ms divided as 34 and 628, so the capture was 297 ms off. | `time_error_ms` gives the longer delay and any slew, if over 250 ms. |
| 212000339 | The same, and false loss | Two sites got the same data from outside, and that passed for a hop between them. | A hop needs one site. The capture's place is then a guess, and its rows say so. |

The last four mixes are still in the wrong seconds, which no packet shows, and so fail `--strict-seconds`. They lie within the error that they state.
One test had demanded no stated error at 300 ms each way. It now demands none at 249 ms, and the exact error at 300.

| With `--strict-seconds`, one run each | Mixes with a wrong row | Owed losses found | Owed packets decided |
|---|---|---|---|
| The 1,200: before, after | 36, 34 | 98.557% both times | 99.9657% both times |
| 400 fresh ones, from 214000000 with `--detours 0.5`: before, after | 9, **9** | 98.620% both times | 99.9641% both times |

So these fixes cost nothing that we measured, and mended no fresh mix. Six of the nine have untrue reasons, which were not traced.

One of the others, 214000185, had 134 rows of false loss, and missed loss and wrong delays too. A hand-off with no edge behind it missed 15% of its frames, while its carrier lost 20% of what left. That passed for a gateway that edits packets.
A leak is told from that by a like share of missing packets coming in, but those took two carriers, and so counted as matched. Missing copies now count, and so many strangers put twins in doubt whatever their cause.
On a later build, that took the 400 from 7 wrong mixes to 6, with the same shares found and decided.

### What failed

A lane's own tunnel adds to its missing packets, and a third site's does not. So we asked for more missing packets with no alibi, beyond those that the lane loses anyway.
These ran on the 62 mixes in which that test could matter. None was kept.

| Variant | Mixes with an untrue reason (rows) | With false loss (rows) |
|---|---|---|
| As it is: up to 4 frames for each such packet | 13 (1,034) | 2 (13) |
| Up to 2, after taking off half the usual loss | 13 (970) | 4 (97) |
| Up to 1.5, after taking off the usual loss | 13 (808) | 4 (121) |
| The tunnel is at most 1.25 s slower than the lane's median | 11 (974) | 2 (13) |

The last variant assumes that the tunnel meets no queue that the lane's other packets do, and false loss is the worse fault. Discounting a run of missing packets that is no longer than the lane's other bursts mended one mix, and was dropped for the same reason.

### What is left

Each has a failing mix in `tests/known/mixes`.

| Mix | Class |
|---|---|
| 120000310 | A limit: a third site's tunnel begins beyond its hand-offs. `test_cover_limits.py` builds two lossy lanes, either of which may have taken it. |
| 211000696 | No limit: the tunnel begins before the third site's hand-offs, which report its two ends. But a verdict reads only its own sites' batches. A new kind of notice could carry that fact, and would change the format. About half of the 19 are of this class. |
| 211000433 | A burst takes the first packets of the traffic, just as a VPN seems new. |
| 211000455 | A run of packets is lost in `wan` just as the lane's own tunnel ends, though that tunnel begins before the hand-offs. |
| 212000003 | One subnet with a single asker is `inconclusive` as an outage begins. It may be the limit of mix 2641, but we did not check. |
| 120000744, 120002020 | Healthy hand-offs are suspected of missing twins, beside a tunnel that begins between them and the edges. Not traced further. |
