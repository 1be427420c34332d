# What became of 0.7.0's known faults

[The list](known-in-0.7.md) describes each. The test of an open one is expected to fail, and is in `tests/known` unless it says otherwise.

| Bug | State | Test, and what is left |
|---|---|---|
| B1 | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| B2 | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| [B3](B3.md) | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| B4 | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| [B5](B5.md) | Fixed | (exit code; rows no fix): test\_a\_capture\_of\_time\_that\_is\_closed\_fails; TwoTruths.AMinuteThatIsAskedForHasOneCaptureOrASecondToCome |
| B6 | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| [B7](B7.md) | Fixed | FastClock.ClosesNoTimeThatIsYetToComeHoweverFarItIsAhead; no fix if the probes' system clocks are as wrong |
| [B8](B8.md) | Fixed |  |
| B9 | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| [B10](B10.md) | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| B11 | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| [B12](B12.md) | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| B13 | Open | Fewer since the last guard; the mixes in `tests/known/mixes` |
| B14 | Open | Fewer since the last guard; the mixes in `tests/known/mixes` |
| B15 | Open | Fewer since the last guard; the mixes in `tests/known/mixes` |
| [B16](B16.md) | Open | Fewer since the last guard; the mixes in `tests/known/mixes` |
| B17 | Open | Fewer since the last guard; the mixes in `tests/known/mixes` |
| B18 | Open | known mix hub-twins-or-copies-242001871; still 2 false losses |
| [B19](B19.md) | Open | test\_overruled\_signs.py::test\_b19\_\*; a verdict does not wait for an absent third site |
| B20 | No fix | test\_two\_truths\_what\_a\_tap\_lacks\_long\_before\_\*; second half (short loss wait) is B19's choice, and has no test |
| B21 | No fix | SecondTruth.ALastTapThatMissesOnlyArrivals\*; no capture shows anything |
| [B22](B22.md) | Open | test\_overruled\_signs.py::test\_b22\_\*; rare edits; the rest is two truths |
| B23 | No fix | (never joined; same captures as cut off, and has no test); blocked-source half fixed earlier: test\_one\_of\_a\_groups\_senders\_is\_lost\_only\_if\_it\_is\_wanted |
| [B24](B24.md) | No fix | The tests that the list names; not examined again |
| [B25](B25.md) | Open | test\_overruled\_signs.py::test\_b25\_\*; web polls; the rest is two truths |
| B26 | Open | test\_b26\_a\_late\_hand\_off\_that\_the\_file\_misplaces\_causes\_no\_loss |
| B27 | No fix | TwoTruths.ASampleThatIsMergedWithNoSign\*; same reports |
| B28 | No fix | Stream.SoDoAnIdleTapsStallAndALostPacket; same input |
| B29 | No fix | The tests that the list names; not examined again |
| [B30](B30.md) | No fix | test\_tap\_limits.py::test\_b30\_\*; same bytes as a slow WAN |
| B31 | No fix | test\_a\_few\_packets\_that\_pass\_the\_first\_tap\_again\_\*; older test, not re-examined |
| B32 | Open | tests/known/test\_seeds.py; 131000282 422 599 606 pass now, the other eight fail |
| B33 | Open | known mixes hub-twins-or-copies-\*; all eight still wrong |
| B34 | Open | known mix hub-repeats-at-the-way-out-of-one-of-two-hubs; the two-in-a-row mix is fixed |
| B35 | Open | known mix hub-seems-to-feed-a-thin-group-that-goes-direct, routes 7007 7025; unchanged |
| B36 | No fix | Legs.ALoneSightingBetweenBlindTapsMayBeAComingOrAGoing; routes 252, 294 still fail |
| B37 | Open | test\_b37\_a\_hub\_whose\_clock\_is\_off\_has\_the\_steps\_of\_an\_idle\_paths\_first\_packets |
| B38 | No fix | the tests that KNOWN-BUGS.md names; not revisited |
| B39 | Open | test\_b39\_a\_hub\_whose\_way\_out\_is\_untapped\_is\_not\_blamed\_for\_the\_next\_leg; its first case only |
| B40 | Open | test\_b40\_a\_thinned\_way\_back\_across\_a\_bridging\_hub\_has\_a\_row\_in\_each\_second |
| B41 | Open | mixes detour-{double-count,false-duplicates,short-count}-\*; rerun, still wrong, not traced |
| B42 | No fix | SecondTruth.\*; the unheeded notice of mix 52005775 has no test |
| B43 | No fix | SecondTruth.\*; older tests, not re-examined |
| B44 | No fix | test\_two\_truths.py, test\_repeats.py; older tests, not re-examined |
| [B45](B45.md) | Open | test\_overruled\_signs.py::test\_b45\_\*; records do not say that they were mirrored |
| B46 | No fix | SecondTruth.PacketsThatAFirstTapMisses\*; nothing saw them |
| B47 | Open | no test; needs a patched build, not tried |
| B48 | Open | test\_k62\_\*; no own draw, but the path's row now says so |
| [B49](B49.md) | Open | `tests/known/test_clocks.py` |
| B50 | No fix | The tests that the list names; not examined again |
| B51 | No fix | Its second half is [fixed](../disputed-sources.md) |
| B52 | No fix | The tests that the list names; not examined again |
| B53 | No fix | The tests that the list names; not examined again |
| B54 | No fix | The tests that the list names; not examined again |
| B55 | No fix | The tests that the list names; not examined again |
| B56 | No fix | The tests that the list names; not examined again |
| B57 | Open | mixes tunnel-untrue-reason-\*, k16-\*, outage-\*; not tried |
| B58 | No fix | test\_a\_chance\_gap\_and\_a\_tap\_that\_blinks\_\*; same captures |
| [B59](B59.md) | Open | tests/known/test\_many\_sites.py; rerun: 4 of 3,840 paths hide one loss each; not traced |
| B60 | Open | no test; its seed has shifted, not tried |
| B61 | Open | no test; its record is gone, and no stream skipped a row in load.py runs |
| B62 | Fixed |  |
| [B63](B63.md) | No fix | tests/system/test\_silent\_circuits.py; an untried dead circuit gives a sound one's captures |
| [B64](B64.md) | Open | tests/known/test\_incident\_grouping.py; misses on thin paths, not worked on |
| [B65](B65.md) | Open | test\_b65\_an\_incident\_that\_is\_over\_stays\_as\_it\_was; later loss can make a finished incident vanish |
| [B66](B66.md) | Open | test\_b66\_\* (2 cases); the other three are no fix: test\_silent\_circuits.py, test\_no\_capture\_shows\_which\_way\_a\_lost\_packet\_was\_sent |
| [B67](B67.md) | Fixed | Routes.ReportOnAPeriodWhoseNetworkFileIsKeptOnlyAsADifference; up to about 1,000 files; old sums no fix |
| [B68](B68.md) | Open | test\_b68\_\*; counters lack a crashed collector's last counts; the disk alert is fixed (rules\_test.yml) |
| [B69](B69.md) | Open | test\_b69\_\*; a stream with no window lacks the waiting backlog; tunnel's first 10 s untested |
| B70 | No fix | Silences.TimeThatIsSpooledAfterAllStreamsHaveEndedLooksLikeAMeasurementThatIsOver; as before |
| [B71](B71.md) | No fix | TwoTruths.ALaneThatWasIdleLooksLikeABusyOneOnceItsFoldersAndAllDisksAreLost; the first-50-ms part has no test |
| B72 | Open | mix k30-hidden-loss-207, scenarios/failing-mixes.txt; not tried |
| [B73](B73.md) | Fixed | test\_vpn\_users.py; 6,000 of 6,000 found. Its traceroute case is open: mix background-hidden-loss-7001338 |
| B74 | Open | test\_disguises.py::test\_fresh4\_3\_\*, test\_captures.py::test\_lanes\_21\_\*; not retried |
| B75 | Open | known mix group-never-joined-beside-a-vpn-430000010; not attempted |
| B76 | No fix | test\_strays\_and\_a\_leak\_of\_both\_taps\_\*; same captures |
| B77 | Open | mixes/auto-\*; thinned-outage's Left: 0.2% of loss hidden behind NAT |
| B78 | Open | tests/known/test\_seeds.py; 152 passes now, 73 83 236 7019 131000148 fail |
| B79 | Fixed | (level 2): test\_missed\_applies.py. Open for a probe that never reached a collector: test\_taps.py::test\_ledger\_5\_\* |
| B80 | Open | test\_field\_5\_\*, test\_probes\_15\_\*; not retried |
| B81 | Open | test\_taps\_9\_\*, test\_lanes\_13\_\*; not retried |
| B82 | Open | test\_judge\_8\_\*; not retried |
| B83 | No fix | test\_two\_truths.py "an idle standby"; same captures |
| B84 | No fix | test\_a\_lost\_ping\_to\_a\_silent\_subnet\_\*; the far edge's count in one old seed was not followed up |
| B85 | Open | no test in CI (bench/machines/upgrade.py stored-data); not tried |
| B86 | Open | mixes 279 and 283 in test\_mixes.py (expected to fail); not tried |
| [B87](B87.md) | Open | test\_overruled\_signs.py::test\_b87\_\* (GRE); the added-collector half has no test |
| [B88](B88.md) | Open | test\_b88\_\*; renumbered bursts of IPv6 ACKs stay unknown |
| B89 | Open | Seed 83221943 in `tests/known/test_seeds.py`; the rest has no test |
| [B90](B90.md) | Fixed | WaitingRoom.ASlowFindingThatLackedInputDoesNotTakeThePlaceOfALaterTry, tests/finds/disks/B90.py (4 min: not quick); a slow job's finding hid a later try |
| B91 | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| [B92](B92.md) | No fix | tests/system/test\_unplaced\_captures.py; a fast clock and a later recording are the same bytes |
| B93 | Open | Not tried, and has no expected-to-fail test |
| B94 | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| [B95](B95.md) | Fixed | Retention.ANewcomerDoesNotWaitForTheCollectorThatItReplaces, Keeping.AReportWhoseShardsMoveAsItIsSavedIsAnsweredSoon; seed 131003760 was the simulated operator's fault |
| B96 | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| [B97](B97.md) | No fix | Its first start is fixed; [the entry](B97.md) |
| [B98](B98.md) | Fixed | test\_a\_backlog\_elsewhere\_keeps\_no\_sum\_from\_being\_proved; the drill's folder is no fix as before |
| [B99](B99.md) | Fixed |  |
| B100 | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| [B101](B101.md) | Open | test\_b101\_\*; verify does not notice a row left out |
| [B102](B102.md) | Open | test\_k75\_to\_k82\_\* [ten-sites] (REHEARSE=1); four more causes mended. |
| [B103](B103.md) | Open | [The entry](B103.md) |
| B104 | Open | test\_k75\_to\_k82\_\* [blackout]; one instrumented run of b0be846a's code: live in 12.6 s, backlog 51.5 s, 48 late, no never\_final, 1,308 MiB, sampling halved. |
| B105 | Open | test\_k75\_to\_k82\_\* |
| B106 | Open | Not tried, and has no expected-to-fail test |
| B107 | Open | Not tried, and has no expected-to-fail test |
| B108 | Open | Not tried, and has no expected-to-fail test |
| B109 | Open | Not tried, and has no expected-to-fail test |
| B110 | Open | Not tried, and has no expected-to-fail test |
| B111 | Open | test\_held\_reviews\_\* (REHEARSE=1) |
| B112 | Open | Not tried, and has no expected-to-fail test |
| B113 | Open | The tests that the list names; not tried |
| B114 | Open | Not tried, and has no expected-to-fail test |
| B115 | Open | The tests that the list names; not tried |
| B116 | Open | The tests that the list names; not tried |
| B117 | Open | The tests that the list names; not tried |
| B118 | Open | Not tried, and has no expected-to-fail test |
| B119 | Open | The tests that the list names; not tried |
| B120 | Open | Not tried, and has no expected-to-fail test |
| B121 | Open | Not tried, and has no expected-to-fail test |
| B122 | No bug | [The review](../eased-checkers.md) |
| B123 | No bug | [The review](../eased-checkers.md) |
| B124 | No bug | [The review](../eased-checkers.md) |
| B125 | No bug | [The review](../eased-checkers.md) |
| B126 | Fixed | [The review](../eased-checkers.md) |
| B127 | No bug | [The review](../eased-checkers.md) |
| [B128](B128.md) | Fixed |  |
| B129 | Fixed | Tests in `tests/known` are strict, unless they are marked as showing by chance |
| B130 | Open | Not tried, and has no expected-to-fail test |
| B131 | Open | Not tried, and has no expected-to-fail test |
| B132 | Open | Not tried, and has no expected-to-fail test |
| [B133](B133.md) | Fixed | UnpooledMinutes.ArePooledBeforeTheyGiveWayToTheCap; a nearly full disk still gives way |
| B134 | No fix | [What stays lost](../what-stays-lost.md), or its own entry |
| [B135](B135.md) | Open | test\_nat.py b135; narrowed, false loss remains before a quiet server's first stranger |
| [B136](B136.md) | Open | test\_nat.py b136; narrowed the same way |
| [B137](B137.md) | Open | test\_overruled\_signs.py::test\_b137\_\*; one attempt hid real loss, and was undone |
| B138 | No fix | the tests that KNOWN-BUGS.md names; not revisited |
| [B139](B139.md) | Open | test\_b139\_\*; identical flow under a quarter of its path is missed |
| [B140](B140.md) | No fix | test\_short\_cores.py; two truths for empty segments; ACK collisions measured, no wrong count |
| B141 | Open | `tests/known/test_clocks.py` |
| [B142](B142.md) | Open | test\_b142\_\*; [[sla]] given after the change; the come-back and tunnel parts are fixed (tests/system/test\_tunnelled\_watch.py) |
| [B143](B143.md) | Fixed | Incidents.ACarriersOutageThatAlsoHitsASharedPathIsOne; outages only, loss and delay stay two incidents |
| [B144](B144.md) | Fixed |  |
| [B145](B145.md) | Open | test\_b145\_\*; loss before a UDP proxy is unknown under sampling |
| [B146](B146.md) | No fix | SeveralInterfaces.TwoTruthsAnOutageOfAllThatAFibreCarries\*; same reports |
| B147 | Open | test\_b147\_wan\_has\_the\_loss\_of\_a\_copy\_that\_goes\_direct\_beside\_a\_hub\_on\_both\_carriers |
| B148 | No fix | the tests that KNOWN-BUGS.md names; not revisited |
| B149 | Open | Not tried, and has no expected-to-fail test |
| B150 | Fixed |  |
| B151 | Open | Not tried, and has no expected-to-fail test |
| B152 | Open | Not tried, and has no expected-to-fail test |
| B153 | Open | Not tried, and has no expected-to-fail test |
| B154 | Open | Not tried, and has no expected-to-fail test |
| B155 | Open | Not tried, and has no expected-to-fail test |
| B156 | No bug | [The review](../eased-checkers.md) |
| B157 | Open | Not tried, and has no expected-to-fail test |
| B158 | Open | Not tried, and has no expected-to-fail test |
