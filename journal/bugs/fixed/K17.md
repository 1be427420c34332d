# K17: False loss when a tap leaks and only another lane shows it

State: fixed.

The project's own mixes found it. Of 1,500 fresh mixes that each had a leak, 18 had false loss.

**Mended in part.** In about a third of those, the lane's own records did show the leak, and the rules let it go.

| Cause | Fix | Test, in `mended_mixes` |
|---|---|---|
| The way back failed, or a partner went blind, before the leak ended. Distrust lapsed after a second all the same. | It lasts until six times as many packets have passed the tap as did between two misses | `k17-the-way-back-fails-during-a-leak`, `k17-a-partner-is-blind-during-a-leak` |
| Two taps that both leak passed for a gateway that edits packets | They are suspected if the other direction loses a like share | `k17-both-stages-leak` |
| After a silence, any number of strange witnesses passed for late packets | Only as many as go missing do | `k17-only-witnesses-show-a-leak` |
| Hop samples were not compared beyond 100 ms of axis error | They are looked for three slots to either side | `OtherTraffic.ShowsALeakAtATapWithNoClockSourceToo` |

The first three mend 11 of 33 failing mixes, which include those 18. In 1,000 mixes of any kind they changed neither the wrong ones (14) nor the short ones (61).

**Exact counts: built, and not kept.** Each header gave its tap's packets by direction, after the slices. If a site's other stage counted more than the far one for a while, and the lane lost a like share just then, the tap was suspected.
That mended 3 more of the 33, among them 3102070 and 7707665. At first it took the idle slots after the traffic for proof that a steady surplus was none, and 11 of 300 mixes got an untrue reason. With that mended, 316 other
mixes with two stages showed no harm from it. In 833 fresh mixes with a leak it mended 1 of the 4 with false loss. It was left out because the build that had it hid half of the loss beside flows that take a tunnel for a while ([wires-8](wires-8.md)). It cannot see a leak that is steady, smaller than the loss within the site, at both stages, or beside copies.

**A leak beside heavy loss** passed for a gateway that edits packets, since TCP and UDP lost far more than a few other packets that chance had spared. The others' loss is now taken at its upper limit (`k17-a-leak-beside-heavy-loss`).

**Open.** The lane has no stranger, or only one or two: nothing of its way back passes the leaky probe, or all of that is rewritten. At a site with two stages, the hop samples
do not show it either. At a site with one, only a third site's records show the leak.

**Failed attempts.**

- Letting misses in flows that both stages list count beside rewriting, however few the suspected samples, mended none of five such mixes.
- Reaching back before the first miss until the tap is shown sound, as is done after the last, changed none of 28 mixes with false loss. A packet's loss wait already reaches 2 s further.

**Reading third sites: tried, and not kept.** A trial ran `analyze` twice, and gave the second run every miss that the first had seen, on any lane and at any time. It mended 25 of those 28, and all of `mixes/k17-*`.
So the captures do hold the evidence. But any site may hold it, so in a cluster every row with a loss would wait for every site, and one branch that is down would stop them all.
In `analyze` alone it would break the promise that both give the same rows. What it hides was not measured.

**Hop samples run short.** On three busy mixes with 12 flows and two stages, they held at most one of the leaky probe's misses. Each probe lists 16 a slot each way, from all of its lanes.

**Tests.** `mixes/k17-*`, `test_k17_a_leaky_mirror_gives_a_thin_lane_no_false_loss`.

**End.** [Notices](../../notices.md) carry what one lane shows to the others, and no live second waits for a third site. The mixes are in `mended_mixes`, and the other tests in `tests/system/test_leaky_taps.py`.
