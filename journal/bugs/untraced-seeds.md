# untraced-seeds: Some seeds of the simulation give an untrue reason, or hide a loss

State: limits, but for two seeds with no wrong figure.

Fresh seeds found them.

| Seed | Cause | Now |
|---|---|---|
| `skewed` 62004018 | Hand-offs lay 3 s from their edges on the axis, so packets that left after the window were strangers. The pairing of twins took them for a leak, and said `inconclusive`. | Fixed: where the clocks may lie it says `clock_uncertain`, as the loss rules do. `Simulation.SuspectsNoTapOfLeakingWhereAxesDiffer` |
| `skewed` 71000234 | While a hand-off was off, `egress` asked the far site, where packets seemed to arrive over 2 s before they left. Those that left after the window were strangers, and the edge was named `tap_missed_packets`. Only the segment's own clocks had been checked, which is why we first ruled the clocks out. | Fixed: the reason is `clock_uncertain` if most packets arrive early on that very leg. `Simulation.SuspectsNoTapOfLeakingWhereALaterStagesAxisDiffers` |
| `single` 61026081 | The lost packet is a ping, on a lane of 8 flows, and the rule for pings that a router may have taken makes it `inconclusive`. | Open. See below. |
| `mixed` 83181812 | The same. The ping is the only packet of its flow. | Open. See below. |
| `mixed` 83291866 | A hand-off had missed a change of keys, and the edge behind it had 1.5 s of error on the axis. Packets that only the edge saw were unknown, rightly, but as `identical_packets`: the search for a reason saw blind spells and not other settings. | Fixed: it says `settings_differ`. `Wildcards.NoTwinIsBlamedWhereTheFarStageHadOtherKeysAndALaterOneALooseAxis` |
| `mixed` 83221943 | The only collector at work had a clock 12 hours off. In the slot in which it was put right, one probe still disputed the collectors' time and another, just back in reach, confirmed it. That is the sign of a wrong source, so three seconds' delays have no bound. | Open. No fix tried: no figure is wrong, and asking for a longer dispute would give false bounds where a source is wrong. |
| `expiring` 84000252 | A new replica waits a minute for one that is out of reach before it takes word of expiry ([storage-5](fixed/storage-5.md)), and restarts began that minute anew. The order was done 61 s after the last fault, and the check allows 40. We first blamed the minute in which a new cluster waits for `recover`. | Open. No fix tried: a replica that is being removed could be given up sooner, but it may be restarting with the last copy. |
| `split`, with 30 or 90% of packets identical (a local edit) | At 30%, 1 of 70 seeds names a healthy tap. At 90%, 11 failed. One had a broken bound ([K47](fixed/K47.md)), and most had false duplicates, where pairs on nearly every flow pass for a trailing tap. | Open. Pairs whose gaps vary and survive the way are no longer a habit (`BusyTrailingTap.IsNotFeignedByPairsWhoseGapsVaryAndSurviveTheWay`), but 8 seeds still fail, most in rows of a few packets. Neither [timed-pairs](fixed/timed-pairs.md) nor the witnesses of [K16](K16.md) changed those counts. At 90% most of a tap's traffic is pairs, which is K105. |

**The two pings.** In both, the far hand-off saw no other packet to or from the host's subnet in the 7 to 9 s that the verdict reads. A ping that a silent router takes gives the same captures
(`test_a_lost_ping_to_a_silent_subnet_and_one_that_a_router_takes_give_the_same_captures`), so only more input could tell. Looking for the subnet's packets leaving the far edge mended neither seed.
Nor did looking for arrivals over 15 to 17 s. Dropping the doubt mends both, and makes that router's ping a false loss. None was kept.
In 61026081 the far edge did count one packet to the subnet, which the hand-off did not in the same slots. That was not followed up.

Seen once, and shifted since: `skewed` 1195 named a healthy tap, and `upkeep` 173 sent 1.01% of a link as five collectors restarted, which may have been [seed-42](fixed/seed-42.md).

**Test.** `test_the_seed_keeps_every_promise`.

**End.** The two pings are a limit, with the test named above. So is traffic that is nearly all close pairs: `test_hosts_that_all_send_close_pairs_look_like_taps_that_copy`.
83221943 and 84000252 still fail. The one leaves delays without a bound, and the other is late.
