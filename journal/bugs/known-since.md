# What became of 0.7.0's known faults

[The list](known-in-0.7.md) describes each. The test of an open one is expected to fail, and is in `tests/known` unless it says otherwise.

| Bug | State | Test, and what is left |
|---|---|---|
| B1 | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| B2 | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| [B3](B3.md) | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| B4 | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| [B5](fixed/B5.md) | Fixed | (exit code; rows no fix): test\_a\_capture\_of\_time\_that\_is\_closed\_fails; TwoTruths.AMinuteThatIsAskedForHasOneCaptureOrASecondToCome |
| B6 | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| [B7](fixed/B7.md) | Fixed | FastClock.ClosesNoTimeThatIsYetToComeHoweverFarItIsAhead; no fix if the probes' system clocks are as wrong |
| [B8](B8.md) | Fixed |  |
| B9 | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| [B10](B10.md) | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| B11 | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| [B12](B12.md) | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| B13 | Fixed | `fresh-false-loss-*` in `tests/system/mended_mixes`. Fresh mixes still have [other wrong rows](../wrong-answers-left.md). |
| B14 | Fixed | `tests/system/test_unlisted_tunnels.py`, and those mixes. A site that [declares its tunnels](../unlisted-tunnels.md) keeps the older rules. |
| B15 | Fixed | Mix 214003472, in `tests/system/mended_mixes/guessed` |
| [B16](fixed/B16.md) | Fixed | `tests/system/test_unchecked_leaks.py` |
| B17 | Fixed | `tests/system/test_unlisted_tunnels.py`, and those mixes. A site that [declares its tunnels](../unlisted-tunnels.md) keeps the older rules. |
| [B18](B18.md) | Fixed | `test_a_mirrors_copy_puts_no_loss_on_the_leg_after_a_hub` |
| [B19](B19.md) | Fixed, with two limits | `tests/system/test_unchecked_leaks.py` |
| B20 | Fixed | `test_a_short_loss_wait_misses_no_leak_that_analyze_allows_for`. Its first half has no fix. |
| B21 | No fix | SecondTruth.ALastTapThatMissesOnlyArrivals\*; no capture shows anything |
| [B22](B22.md) | A limit | The whole fix [does not fit the 1%](../specimens.md). `test_b22_*` in `test_uncounted_edits.py`. |
| B23 | Fixed | `tests/system/test_owed_copies.py`. A leave that no tap saw has no fix. |
| [B24](B24.md) | Fixed | `SeveralInterfaces.ABlinkOfOneBlindsTheTapUnlessChanceExplainsIt`. A lone one-way tap has no fix. |
| [B25](B25.md) | Fixed | `test_polls_of_any_port_*` in `tests/system/test_devices_between.py`. Its other cases have no fix. |
| [B26](fixed/B26.md) | Fixed | `tests/system/test_misplaced_handoffs.py` |
| B27 | Fixed in part | `tests/system/test_merged_streams.py`. Left, with no test: [where the tallies do not compare](../stream-tallies.md). |
| B28 | No fix | Stream.SoDoAnIdleTapsStallAndALostPacket; same input |
| B29 | No fix | The tests that the list names; not examined again |
| [B30](B30.md) | No fix | test\_tap\_limits.py::test\_b30\_\*; same bytes as a slow WAN |
| B31 | No fix | test\_a\_few\_packets\_that\_pass\_the\_first\_tap\_again\_\*; older test, not re-examined |
| [B32](B32.md) | Fixed | `tests/system/test_hub_blame.py`. Seeds 131000066 and 131000606 stay in `test_seeds.py`, with no row found false. |
| [B33](fixed/B33.md) | Fixed | `hub-twins-*` in `tests/system/mended_mixes` |
| [B34](fixed/B34.md) | Fixed | `tests/system/mended_mixes/decided/hub-repeats-*`. The checker now accepts its true `repeats`. |
| [B35](B35.md) | Fixed | `group-*` and `hub-seems-to-feed-*` in `tests/system/mended_mixes/decided`, and `tests/system/test_hub_blame.py` |
| B36 | Fixed | A range now, by [the gates](../unicast-gates.md): `Legs.ALoneSightingBetweenBlindTaps*`. `routes` seeds 252 and 294 were not run again. |
| [B37](fixed/B37.md) | Fixed | test\_a\_hub\_whose\_clock\_is\_off\_has\_the\_steps\_of\_an\_idle\_paths\_first\_packets |
| [B38](B38.md) | Fixed in part | `tests/system/test_unseen_departures.py`. Left, with no test: a live path's first seconds. |
| [B39](B39.md) | Fixed | (exit on another carrier): test\_a\_hub\_whose\_way\_out\_is\_untapped\_\*; the rest no fix: test\_group\_truths.py, B148 |
| [B40](fixed/B40.md) | Fixed | `test_a_thinned_way_*` in `tests/system/test_hub_blame.py` |
| [B41](fixed/B41.md) | Fixed | `detour-*` in `tests/system/mended_mixes` |
| B42 | No fix | `SecondTruth.*`. Mix 52005775, which had a notice, is fixed and in `tests/system/mended_mixes`. |
| B43 | No fix | SecondTruth.\*; older tests, not re-examined |
| B44 | No fix | test\_two\_truths.py, test\_repeats.py; older tests, not re-examined |
| [B45](fixed/B45.md) | Fixed | `test_a_standby_opens_only_a_mirror_that_the_file_gives_it` |
| B46 | No fix | SecondTruth.PacketsThatAFirstTapMisses\*; nothing saw them |
| [B47](fixed/B47.md) | Fixed | `Leaks.WhileSettingsDifferAMissedTwinDeliversNoLostPacket` |
| B48 | Fixed | `tests/system/test_undrawn.py`. The flow is still not sampled, but is counted. |
| [B49](B49.md) | Fixed, or two truths | `Excursions.*` and `SecondTruths.*` |
| B50 | No fix | The tests that the list names; not examined again |
| B51 | No fix | Its second half is [fixed](../disputed-sources.md) |
| B52 | No fix | The tests that the list names; not examined again |
| B53 | No fix | The tests that the list names; not examined again |
| B54 | Fixed in part | `TwoTimes.*` and `NoSource.*`. A lag of over 2 s is a limit. |
| B55 | No fix | The tests that the list names; not examined again |
| B56 | No fix | The tests that the list names; not examined again |
| B57 | Fixed in part | Left: mix `outage-untrue-reason-750344`, and hidden loss in `tunnel-hides-loss-*`. |
| B58 | No fix | test\_a\_chance\_gap\_and\_a\_tap\_that\_blinks\_\*; same captures |
| [B59](fixed/B59.md) | Fixed | `tests/system/test_sixteen_sites.py` |
| [B60](B60.md) | Open | `routes` seed 550000244 in test\_seeds.py |
| [B61](B61.md) | No longer shows | `ClusterReaders.AStream*`. The one run's cause is not proved. |
| B62 | Fixed |  |
| [B63](B63.md) | No fix | tests/system/test\_silent\_circuits.py; an untried dead circuit gives a sound one's captures |
| [B64](fixed/B64.md) | Fixed | By naming the paths that cannot be judged: `tests/system/test_unjudged_paths.py` |
| [B65](fixed/B65.md) | Fixed | `tests/system/test_lasting_incidents.py`, `IncidentErrors.*` |
| [B66](B66.md) | Open | test\_b66\_\* (2 cases); each needs more in stored rows; inconclusive, never met |
| [B67](fixed/B67.md) | Fixed | Routes.ReportOnAPeriodWhoseNetworkFileIsKeptOnlyAsADifference; up to about 1,000 files; old sums no fix |
| [B68](B68.md) | No fix | tests/system/test\_lost\_counters.py; two scrapers ask alike, and one would count twice |
| [B69](B69.md) | Fixed | `tests/system/test_stream_misses_nothing.py`. Its entry has the limits that stay. |
| B70 | Fixed | `Silences.AMeasurementThatIsOverNamesLaterTimeOnlyToAReaderWhoAsksAboutIt`: see [ledger4-4](fixed/ledger4-4.md) |
| [B71](B71.md) | No fix | TwoTruths.ALaneThatWasIdle...; the first 50 ms does not show (Founding.DisksAreNotTakenForReplacedOnesFromTheFirstCommitOn) |
| B72 | Open | Mix 190 of `scenarios/failing-mixes.txt`. Mix 207 passes only because its loss is no longer owed. |
| [B73](B73.md) | Fixed | test\_vpn\_users.py; 6,000 of 6,000 found. Its traceroute case is open: mix background-hidden-loss-7001338 |
| B74 | Open | test\_fresh4\_3\_\*, test\_lanes\_21\_\*; not retried, earlier attempts gave false loss |
| [B75](B75.md) | No fix | test\_two\_truths\_a\_group\_that\_no\_tap\_saw\_joined\_\*; its mix stays in tests/known |
| B76 | No fix | test\_strays\_and\_a\_leak\_of\_both\_taps\_\*; same captures |
| B77 | Open | mixes/auto-\*; attempt found no more loss (thinned-outage.md) |
| B78 | Open | routes 73 83 fail (firewall in egress, not hubs); 152 236 7019 131000148 pass |
| B79 | Fixed | (level 2): test\_missed\_applies.py. Open for a probe that never reached a collector: test\_taps.py::test\_ledger\_5\_\* |
| B80 | Open | test\_field\_5\_\*, test\_probes\_15\_\*; not retried, needs a format change |
| B81 | Open | test\_taps\_9\_\*, test\_lanes\_13\_\*; not retried, earlier attempts gave false loss |
| B82 | Open | test\_judge\_8\_\*; not retried |
| B83 | No fix | test\_two\_truths.py "an idle standby"; same captures |
| B84 | No fix | test\_a\_lost\_ping\_to\_a\_silent\_subnet\_\*; the far edge's count in one old seed was not followed up |
| [B85](B85.md) | Open | test\_left\_at\_taps.py::test\_b85\_\*; old batches lack traces, no fix built |
| B86 | Open | The mixes of `scenarios/failing-mixes.txt`: eight, where 0.8.0 had two |
| [B87](fixed/B87.md) | Fixed in part | test\_one\_direction\_of\_a\_wans\_numbered\_gre\_\*. Open, added collector: test\_left\_at\_taps.py::test\_b87\_\* |
| [B88](B88.md) | Open | test\_b88\_\*; pairing by order gave wrong delays |
| B89 | Open | Seed 83221943 in `tests/known/test_seeds.py`; the rest has no test |
| [B90](fixed/B90.md) | Fixed | WaitingRoom.ASlowFindingThatLackedInputDoesNotTakeThePlaceOfALaterTry, tests/rig/full_disks.py (4 min: not quick); a slow job's finding hid a later try |
| B91 | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| [B92](B92.md) | No fix | tests/system/test\_unplaced\_captures.py; a fast clock and a later recording are the same bytes |
| [B93](B93.md) | No longer shows | `LateScouts.HideNoLossForGood`. A review still closes after 5 minutes. |
| B94 | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| [B95](fixed/B95.md) | Fixed | Retention.ANewcomerDoesNotWaitForTheCollectorThatItReplaces, Keeping.AReportWhoseShardsMoveAsItIsSavedIsAnsweredSoon; seed 131003760 was the simulated operator's fault |
| B96 | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| [B97](B97.md) | No fix | Its first start is fixed; [the entry](B97.md) |
| [B98](fixed/B98.md) | Fixed | test\_a\_backlog\_elsewhere\_keeps\_no\_sum\_from\_being\_proved; the drill's folder is no fix as before |
| [B99](B99.md) | Fixed |  |
| B100 | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| [B101](fixed/B101.md) | Fixed in part | `verify` lists the rows that an export leaves out between its own, but exits 0, and cannot know of those before or after them: `tests/system/test_left_out.py` |
| [B102](B102.md) | Open | test\_k75\_to\_k82\_\*[ten-sites], test\_b102\_\*; see docs/performance.md. |
| [B103](B103.md) | Fixed | on 4 cores (not timed on 2): the tests in its entry; 10 s, samples and memory kept. |
| [B104](B104.md) | Open | test\_k75\_to\_k82\_\*[blackout]; right answers, live 8.3 s, backlog 46.8 s, 1,127 MiB. |
| [B105](B105.md) | Open | test\_k75\_to\_k82\_\*; right answers; second-fault served\_late 21,256; no-etcd 1,411 MiB; overload seeds 228, 293, 131000044. |
| [B106](B106.md) | Open | test\_a\_load\_beyond\_\*[b106] (REHEARSE); answers now checked and right; 87 s, 1,860 MiB. |
| [B107](B107.md) | Open | test\_b107\_\* (REHEARSE); still never final in time, so answers STILL unchecked. |
| [B108](B108.md) | Open | `test_a_load_beyond_*[b108]`, `test_seeds.py`; p99 28 s. Its one false loss was probably B35, and the run has not been repeated. |
| [B109](B109.md) | Open | `test_a_load_beyond_*[b109]`; p99 23 s. Its three delays outside their bound were probably B35, and the run has not been repeated. |
| [B110](B110.md) | Open | test\_b110\_\* (REHEARSE); right answers; 10 late groups, live in 6.1 s. |
| B111 | Open | test\_held\_reviews\_\* (REHEARSE); not run. |
| [B112](B112.md) | Open | test\_b112\_\* (CI); reports held 11 to 25 s. |
| B113 | Open | their existing tests; not attempted or run. |
| [B114](B114.md) | Open | test\_lateness.py, with REHEARSE=1; 304 MiB of 256 at 1,600 sites |
| B115 | Open | their existing tests; not attempted or run. |
| B116 | Open | their existing tests; not attempted or run. |
| B117 | Open | their existing tests; not attempted or run. |
| [B118](B118.md) | Fixed | It no longer shows; its entry has the runs. |
| B119 | Open | their existing tests; not attempted or run. |
| [B120](B120.md) | Open | test\_b120\_\* (REHEARSE); 5 cases right with 2 or 3 short paths; probes-in-turn unfinished. |
| B121 | Fixed | Its fix was in 0.7.0, and the test has passed in the three runs of CI since. The rest is B20. |
| B122 | No bug | [The review](../eased-checkers.md) |
| B123 | No bug | [The review](../eased-checkers.md) |
| B124 | No bug | [The review](../eased-checkers.md) |
| B125 | No bug | [The review](../eased-checkers.md) |
| B126 | Fixed | [The review](../eased-checkers.md) |
| B127 | No bug | [The review](../eased-checkers.md) |
| [B128](B128.md) | Fixed |  |
| B129 | Fixed | Tests in `tests/known` are strict, unless they are marked as showing by chance |
| B130 | Open | The listener's test is [mended](stalled-slow-reader.md). The two tests of thin links show B117 by chance, and are marked so. |
| B131 | Open | A gap in the checks, which no test can show. Generators that share no model with the checker now cover hubs, groups, copies, NAT and clocks. The rest was not reviewed. |
| B132 | Open | A gap in the checks: there were no separate machines or real NICs. A rolling upgrade from the real 0.7.0 has been run: `tests/rig/upgrade.py`. |
| [B133](fixed/B133.md) | Fixed | UnpooledMinutes.ArePooledBeforeTheyGiveWayToTheCap; a nearly full disk still gives way |
| B134 | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| [B135](fixed/B135.md) | Fixed where specimens fit | `tests/system/test_thin_flows.py` |
| [B136](fixed/B136.md) | Fixed where specimens fit | `tests/system/test_thin_flows.py` |
| [B137](fixed/B137.md) | Fixed | `test_a_thin_relayed_flow_*` in `tests/system/test_devices_between.py` |
| [B138](fixed/B138.md) | Fixed | A range now: `Legs.TwoTruthsAPacketThatTheHubDropsJustBeforeItsHostMovesThereIsARepeatOfTheTransit` |
| [B139](fixed/B139.md) | Fixed | `tests/system/test_undrawn.py` |
| [B140](B140.md) | No fix | test\_short\_cores.py; two truths for empty segments; ACK collisions measured, no wrong count |
| [B141](B141.md) | Fixed | `tests/system/test_moving_clocks.py`. A third site that is cut off still sends no notice. |
| [B142](B142.md) | Open | test\_b142\_\*; the only fix without a new format would break `apply` in 3 s (P141) |
| [B143](fixed/B143.md) | Fixed | Incidents.ACarriersOutageThatAlsoHitsASharedPathIsOne; outages only, loss and delay stay two incidents |
| [B144](fixed/B144.md) | Fixed |  |
| [B145](B145.md) | Open | test\_b145\_\*; more traces gave false loss at 4,000 a second |
| [B146](B146.md) | No fix | SeveralInterfaces.TwoTruthsAnOutageOfAllThatAFibreCarries\*; same reports |
| [B147](B147.md) | Open | test\_b147\_\*; no attempt in code, rejected by argument |
| B148 | No fix | the tests that KNOWN-BUGS.md names; not revisited |
| [B149](B149.md) | Fixed | It no longer shows; its entry has the runs. |
| B150 | Fixed |  |
| [B151](B151.md) | Open | test\_a\_load\_beyond\_\*[b149-b151]; right answers; p99 17.1 s. |
| [B152](B152.md) | Open | test\_b152\_\* (REHEARSE); live again in 27.9 s. |
| [B153](B153.md) | Open | test\_b153\_\* (CI). |
| [B154](B154.md) | Open | test\_lateness.py, with REHEARSE=1; that test has not been run |
| [B155](B155.md) | Fixed | It no longer shows; its entry has the runs. |
| B156 | No bug | [The review](../eased-checkers.md) |
| B157 | Fixed in part | It is [B19](B19.md) and [B141](B141.md), and has their tests. |
| B158 | Fixed | The three scripts are replaced in `tests/finds/outlets`, and hold. |
