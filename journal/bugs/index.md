# Index of bugs

K numbers were known at 0.5.0, and model testers found the rest. A fixed bug's entry names its test, and any narrower case that is left.

## Open

The tests are in `tests/known`. [The wrong answers that are left](../wrong-answers-left.md) also has those with no entry or test, and [the manual](../../docs/known-issues.md) has the remedies.

| Bug | What | Test |
|---|---|---|
| [B1 to B158](known-since.md) | The faults and limits that were known at 0.7.0 | As each says |
| [B102](B102.md) | Time and memory when sites return | `test_k75_to_k82_…`, only with `REHEARSE=1` |
| [B22](B22.md) | False loss beside a device that edits rare packets. A fix was built, and does not fit the 1%. | `test_uncounted_edits.py` |
| [B27](K34.md) | False loss from merged segments, where the taps' tallies do not compare | None |
| [Mixes with hubs or tunnels](../wrong-answers-left.md#still-wrong) | Some fresh ones have an untrue reason, and a few a wrong figure | `mixes` |
| [thinned-outage](thinned-outage.md) | Hidden loss behind a NAT, under `auto` | None. Its mix now passes, which was not traced. |
| [one-of-two-stays-down](one-of-two-stays-down.md) | Seconds stay provisional when only one of two collectors returns | `test_one_of_two_stays_down_*` |
| [busy-nat-lane](busy-nat-lane.md) | A busy lane behind a NAT takes over twice 0.7.0's CPU | None |
| [calm-lateness](fixed/calm-lateness.md) | After seconds with no CPU, results are late for a while | None |
| [auto-untrue-reason-behind-a-nat](auto-untrue-reason-behind-a-nat.md) | `ingress` is `inconclusive` with no cause | `mixes` |
| [hidden-copies](hidden-copies.md) | Copies through a hub hide some loss | `test_hidden_copies.py` |
| [gleaner-1](gleaner-1.md), [mason-2](fixed/mason-2.md), [chandler-8](chandler-8.md) | What is left of them | `test_nat.py` |
| [outlets-8](fixed/outlets-8.md), [sifter-12](fixed/sifter-12.md), [thatcher-15](fixed/thatcher-15.md) | What is left of them | `test_open_ways.py` |
| [auto-untrue-reason-at-a-hub](fixed/auto-untrue-reason-at-a-hub.md) | A leg's packet is `inconclusive` with no cause | `auto-*.toml` |
| [long-jobs](long-jobs.md) | An overload is felt for a minute after its end | `test_surges.py` |
| [background](background.md) | A VPN user at the far site makes some real loss `inconclusive` | `background-*.toml` |
| [field-5](field-5.md) | Checksum offload at the sender hides the loss of a flow with constant first bytes | `test_field_5_unfinished_checksums_hide_no_loss` |
| [fresh4-3](fresh4-3.md) | listeners of a webinar hide the loss of a subnet that is cut off | `test_fresh4_3_a_webinar_that_reports_in_rtcp_hides_no_loss_of_a_subnet_that_is_cut_off` |
| [judge-8](judge-8.md) | one unmirrored packet in a short run keeps a renumbered session's tap blind | `test_judge_8_a_stray_plain_packet_does_not_blind_a_renumbered_session` |
| [live-again](live-again.md) | After ten sites return, live seconds take 5.6 s to be final again, against a promise of 5 | `test_live_again_ten_sites_are_within_5_s` |
| [probes-10](probes-10.md) | On thin links, resends take reports over 1% of the link | `test_probes_10_heavy_loss_keeps_the_thinnest_link_within_1_percent` |
| [taps-9](taps-9.md) | A few packets from a third site hid some loss of a tap's only connection | `test_taps_9_a_timeout_as_a_wait_ends_hides_no_loss` |
| [thin-8](fixed/thin-8.md) | brief cuts still took reports to 1.05% of 10 Mb/s | `test_thin_8_brief_cuts_keep_every_segment_within_1_percent` |
| [untraced-seeds](untraced-seeds.md) | Some seeds of the simulation give an untrue reason, or hide a loss | `test_seeds.py` |
| [K16](K16.md) | Some fresh mixes have a wrong row | `mixes`, and [other seeds](../wrong-answers-left.md) with no test |
| [K26](fixed/K26.md) | Too many true copies stay among `repeats` | The mixes in `scenarios/failing-mixes.txt` |
| [K30](K30.md) | real loss is hidden as unknown | Mix 190 in `scenarios/failing-mixes.txt` |
| [K75](K75.md) | 10 s, case `blackout` | `test_k75_to_k82_…`, only with `REHEARSE=1` |
| [K76](K76.md) | 10 s, case `overload` | `test_k75_to_k82_…`, only with `REHEARSE=1` |
| [K77](K77.md) | 10 s, case `ten-sites`, the brief's own 30 s outage | `test_k75_to_k82_…`, only with `REHEARSE=1` |
| [K78](K78.md) | 10 s, case `second-fault` | `test_k75_to_k82_…`, only with `REHEARSE=1` |
| [K79](K79.md) | 10 s, case `no-etcd` | `test_k75_to_k82_…`, only with `REHEARSE=1` |
| [K80](K80.md) | 10 s, unexplained | `test_k75_to_k82_…`, only with `REHEARSE=1` |
| [K82](K82.md) | Memory | `test_k75_to_k82_…`, only with `REHEARSE=1` |
| [K83](K83.md) | 1% of the link | `test_k83_a_collector_behind_a_measured_link_catches_up_within_1_percent` |
| [legs](../legs.md) | Some seeds with a hub leave packets undecided | `test_seeds.py` |
| [active-lanes](../active-lanes.md) | A cut-off hub whose clock drifts can lack an idle path's first steps | None: by argument |
| [fresh-mixes](../fresh-mixes.md), [tunnel-edges](../tunnel-edges.md) | Some fresh mixes have an untrue reason | `tunnel-*.toml`, `outage-*.toml` |
| [auto](../promises-under-faults.md#finds) | Some thin paths fall short of their goals under automatic rates | `auto-*.toml` |
| [held-reviews](../promises-under-faults.md#finds) | A hub's backlog delays paths between other sites | `test_held_reviews_…`, only with `REHEARSE=1` |
| [idle-figures](../idle-figures.md#faults) | Faults at the reference load, and 1,000 probes, delay results more than in 0.6.0 | `bench/machines/rehearse OUT kill`, on an idle machine |

## Open finds

Each has a script of its name in `tests/finds`, unless its entry says otherwise.

| Bug | What |
|---|---|
| [cases-2](cases-2.md) | nothing is measured across a firewall that changes IP IDs |
| [chandler-9](chandler-9.md) | a hub that sends the same unchanging heartbeat still hides its spoke's outage after 2 s |
| [chandler-12](chandler-12.md) | under sampling, a tunnel's keepalives hide a third of a dead flow's loss (REGRESSION since 0.7.0) |
| [courier-5](courier-5.md) | a probe that is taken out of the file and left running takes its site over the 1% |
| [courier-6](courier-6.md) | a site that returns on a slower link begins its catch-up at the old link's rate |
| [falconer-4](falconer-4.md) | a backup that turns up after the cluster was founded anew cannot be brought in |
| [flows-7](flows-7.md) | answered traffic through a hub's NAT was never measured |
| [glazier-4](glazier-4.md) | `verify` refuses 0.7.0's report for one carrier and one site (REGRESSION since 0.7.0, 41417f1a) |
| [gleaner-4](gleaner-4.md) | true clock files with a line a second are degraded (P71) |
| [mason-5](mason-5.md) | under `auto`, a busy hub's drops of a quiet flow are `inconclusive`, with no NAT (REGRESSION) |
| [mason-8](mason-8.md) | one blocked flow makes a path's `wan` rows wait for a hub's dead probe (REGRESSION) |
| [plumb-4](plumb-4.md) | a true clock file with a line every 8 s is degraded |

## Fixed since 0.8.0

[Another page](known-since.md) has the B numbers.

| Bug | What |
|---|---|
| [assayer-2](fixed/assayer-2.md) | a carrier that fails one way delivers the other carrier's copies |
| [assayer-5](fixed/assayer-5.md) | after chrony loses its source, delays lie outside their bound |
| [carter-8](fixed/carter-8.md) | with six collectors, a carrier's total that one calls final is provisional on another |
| [cases-7](fixed/cases-7.md) | more flows are sampled whole or not at all |
| [chandler-6](fixed/chandler-6.md) | a quiet flow whose IP IDs change is still lost if its port is busy on any other path |
| [chandler-7](fixed/chandler-7.md) | a flow that a hub's balancer moves is lost while one of the hub's taps is dark |
| [chaos-18](fixed/chaos-18.md) | A dead probe is `ok` for a moment |
| [clock-wait-at-each-restart](fixed/clock-wait-at-each-restart.md) | With no time daemon, each restart waited a minute |
| [default-route](fixed/default-route.md) | traffic that leaves by a local internet exit is billed to a carrier |
| [etcd-damage-under-writes](fixed/etcd-damage-under-writes.md) | A damaged etcd member stayed while the cluster wrote |
| [etcd-never-forms](fixed/etcd-never-forms.md) | etcd never formed on second addresses, or with a proxy variable |
| [farrier-5](fixed/farrier-5.md) | A queued copy is a second packet in `end_to_end` |
| [hub-false-duplicate-under-auto](fixed/hub-false-duplicate-under-auto.md) | a leg counts a twin as a duplicate |
| [K62](K62.md) | A flow whose first 72 bytes never change is sampled wholly or not at all |
| [ledger4-4](fixed/ledger4-4.md) | after all streams have ended, time that restarted probes spool reads as no traffic |
| [merged-in-tunnels](fixed/merged-in-tunnels.md) | a frame that offload merged inside a tunnel counts as one segment, or gives false loss |
| [nat-between-bare-captures](fixed/nat-between-bare-captures.md) | with no network file, a flow through a NAT is left out with no word |
| [nat-on-the-capturing-host](fixed/nat-on-the-capturing-host.md) | a tap that sees both sides of a NAT counts each packet twice, and loses one |
| [porter-8](porter-8.md) | datagrams whose small fragment comes first are never delivered, and a healthy tap is blamed |
| [proxy-acks](fixed/proxy-acks.md) | the ACKs of a TCP proxy read as lost |
| [sawyer-5](fixed/sawyer-5.md) | a hub that renews a tunnel's header still has its drops charged to a leg if the sender is five routers away |
| [sawyer-11](fixed/sawyer-11.md) | a mirror's routed copies put a hub's outage on a leg |
| [sawyer-12](fixed/sawyer-12.md) | a sender that was pruned at a probe that is off is lost on a carrier that never took it |
| [sawyer-13](fixed/sawyer-13.md) | while a receiver's mirror is dead, a group that it joined there is lost on the carrier that it never took |
| [sawyer-14](fixed/sawyer-14.md) | as a receiver's probe stops, one second of its sender is lost on the other carrier |
| [sawyer-15](fixed/sawyer-15.md) | a leg whose far probe is off has loss, if a second copy goes direct |
| [shifting-destination](fixed/shifting-destination.md) | a tunnel whose outer destination changes on the way is left out with no warning |
| [stress-2](fixed/stress-2.md) | pings that a new probe spools are `settings_differ` |
| [stress-6](fixed/stress-6.md) | `inconclusive` names the far probes while a near one is off |
| [thatcher-9](thatcher-9.md) | while the faster carrier's far probe is off, perfect clocks are disputed and the path has no delay |
| [twisted-ways](fixed/twisted-ways.md) | Some random networks have a wrong row |
| [unwritten-ring-file](fixed/unwritten-ring-file.md) | `analyze` refuses a ring whose newest file is empty |

## Finds fixed in 0.8.0

| Bug | What |
|---|---|
| [alerts-3](fixed/alerts-3.md) | A blip of a tap silenced `SojournPathUnknown` |
| [assayer-1](fixed/assayer-1.md) | a dead carrier is 100% available, and `met`, if another carries copies of its packets |
| [assayer-3](fixed/assayer-3.md) | copies through two hubs give a leg the whole path's delay, unless the circuits are named |
| [assayer-4](fixed/assayer-4.md) | scattered loss of copies through two hubs still blames healthy taps, unless the circuits are named |
| [assayer-6](fixed/assayer-6.md) | one-way flows that a hub's load balancer sends elsewhere are all lost |
| [assayer-7](fixed/assayer-7.md) | an outage of a hub's second leg is listed until the traffic fails back |
| [assayer-8](fixed/assayer-8.md) | a thinned group gives each carrier rows for the other's receiver, and an `inconclusive` report |
| [assayer-9](fixed/assayer-9.md) | copies that reach a hub with different hop limits have their loss on the wrong leg |
| [assayer-10](fixed/assayer-10.md) | while one carrier's near tap is blind, the other's direct leg is timed to a hub that it does not pass |
| [assayer-11](fixed/assayer-11.md) | a group that a hub drops just before a failover is lost on the carrier that delivered it |
| [assayer-12](fixed/assayer-12.md) | a failover that reverses the order of two hubs turns one's drops into loss on the wire between them |
| [assayer-13](fixed/assayer-13.md) | a hub copies unicast onto two carriers, and a dead one's leg delivers the other's copies |
| [assayer-14](fixed/assayer-14.md) | a hub that passes on the first of two copies leaves every step unknown, and one carrier with no rows |
| [assayer-15](fixed/assayer-15.md) | where the far site has only an edge, a dead carrier's copies are the other's duplicates |
| [assayer-16](fixed/assayer-16.md) | a hub's firewall that raises TTLs turns its steps round, and bills the wrong carrier |
| [assayer-17](fixed/assayer-17.md) | copies that leave over 20 ms apart count as one packet, and hide a carrier's loss |
| [assayer-18](fixed/assayer-18.md) | with no clock source, copies over two steady carriers count as one packet |
| [assayer-19](fixed/assayer-19.md) | one flow that changes carriers on its way merges another flow's copies |
| [assayer-20](fixed/assayer-20.md) | a tap that goes blind beside another carrier's copies gets good clocks accused |
| [assayer-21](fixed/assayer-21.md) | a dead leg counts as available, and is `met`, while other traffic of its path takes another hub |
| [assayer-22](fixed/assayer-22.md) | a dead second leg delivers every copy of a one-way feed |
| [capture-1](fixed/capture-1.md) | A packet that is held once whole and once cut counts twice |
| [capture-2](fixed/capture-2.md) | A clock source that was behind for a moment stopped the probe |
| [capture-3](fixed/capture-3.md) | A fibre that blinked may then go dark as loss |
| [capture-4](fixed/capture-4.md) | A spool that was briefly full stayed stuck |
| [capture-5](fixed/capture-5.md) | XDP on a veth drops frames unseen |
| [capture-6](fixed/capture-6.md) | One port's broadcasts make a dead one vouch |
| [capture-7](fixed/capture-7.md) | A busy tap never notices that heads are too short |
| [capture-8](fixed/capture-8.md) | XDP keeps a port that the host now uses |
| [capture-9](fixed/capture-9.md) | A plain port beside a busier ERSPAN one blinds the tap |
| [capture-10](fixed/capture-10.md) | A stopped TZSP feed vouches beside a plain port |
| [capture-11](fixed/capture-11.md) | Batches were synced into a spool file that had been removed |
| [capture-12](fixed/capture-12.md) | a probe that was paused for over 50 s blames its tap |
| [capture-13](fixed/capture-13.md) | One stray frame lets a dead port vouch for 30 s |
| [capture-14](fixed/capture-14.md) | The probe stays on a renamed port while that is busy |
| [carter-1](fixed/carter-1.md) | while a hub's way in is late, a group's `wan` is timed to the hub's exit, within 42 µs |
| [carter-2](fixed/carter-2.md) | a flow collector counts a group once for each carrier, if its source has no edge probe |
| [carter-3](fixed/carter-3.md) | `verify` fails on a true report whose only line is a silent watch's |
| [carter-4](fixed/carter-4.md) | beside a dead edge probe, `incidents --segment wan` gives overdue time as no trouble |
| [carter-5](fixed/carter-5.md) | a hub's restart puts a group on a carrier that it never took, and the path leaves its carrier's report |
| [carter-6](fixed/carter-6.md) | on a quiet stream, an IPFIX receiver that loses power is not sent its last rows again |
| [carter-7](fixed/carter-7.md) | with a NAT at a hub and the source's tap off, the later steps vanish, and a dead carrier is `met` |
| [carter-9](fixed/carter-9.md) | on a thin link, a path with a group has too few `packets` and `bytes` |
| [carter-10](fixed/carter-10.md) | on a thin link, a hub that receives a group and sends it on still counts it twice in `packets` |
| [cases-1](fixed/cases-1.md) | a NAT that changes IP IDs gave false loss in busy flows |
| [cases-3](fixed/cases-3.md) | drops at a firewall are reported as a tunnel round the hand-off |
| [cases-4](fixed/cases-4.md) | edited TCP segments hide the loss of UDP datagrams |
| [cases-5](fixed/cases-5.md) | a client behind a carrier's NAT hid an outage of other hosts |
| [cases-6](fixed/cases-6.md) | A near tap that blinks hides a dead subnet's loss |
| [cases-8](fixed/cases-8.md) | A far tap that samples, and sees only arrivals, gives false loss |
| [cellar-1](fixed/cellar-1.md) | Removing a foreign file from the data folder restarts the collector and distrusts its disk |
| [cellar-2](fixed/cellar-2.md) | a clock that was behind brought an old disk cap back |
| [chandler-1](fixed/chandler-1.md) | a few strangers hide the outage of a tunnel between the sites (REGRESSION) |
| [chandler-2](fixed/chandler-2.md) | one frame of a new tunnel hides a whole second's loss of identical packets (REGRESSION) |
| [chandler-3](chandler-3.md) | a path's long outage is hidden if its sender gives the hub the same datagrams a little later (REGRESSION) |
| [chandler-4](fixed/chandler-4.md) | after a failover between a file's interfaces, one old packet hides all later loss (REGRESSION) |
| [chandler-5](fixed/chandler-5.md) | what a file's dark interface misses is lost if another interface brings another site's lane |
| [chandler-8](chandler-8.md) | a hub with one tap that sends the same data as its spoke hides the next leg's long outage (REGRESSION) |
| [chandler-10](fixed/chandler-10.md) | a tunnel's keepalives hide all the middle of a long outage |
| [chandler-11](fixed/chandler-11.md) | under sampling, the outage of a service behind a NAT is hidden for 7 s (REGRESSION since 0.7.0) |
| [chaos-1](fixed/chaos-1.md) | the stream gave whole paths to a live reader of classes |
| [chaos-2](fixed/chaos-2.md) | an outage towards a site behind a NAT was `address_moved` |
| [chaos-3](fixed/chaos-3.md) | While a hub's probes are late, a leg shows the whole path's delay |
| [chaos-4](fixed/chaos-4.md) | `/flows` gave a late receiver's or hub's traffic as none |
| [chaos-5](fixed/chaos-5.md) | legs turned final before their `wan` |
| [chaos-6](fixed/chaos-6.md) | a carrier's total was `final` while it lacked half of its paths |
| [chaos-7](fixed/chaos-7.md) | A `delay` incident's `sent` is a guess that keeps changing, and its `lost` is always 0 |
| [chaos-8](fixed/chaos-8.md) | `/flows` gave a backlog that had just come as no traffic |
| [chaos-9](fixed/chaos-9.md) | busy seconds vanished from `/paths` while nothing could turn final |
| [chaos-10](fixed/chaos-10.md) | A collector that has just started shows a dead etcd member as well |
| [chaos-11](fixed/chaos-11.md) | a carrier's outage was listed again for the watch that it carried |
| [chaos-12](fixed/chaos-12.md) | Behind a NAT, a hub's steps lack the packets that cross a second's end |
| [chaos-13](fixed/chaos-13.md) | Under `auto`, a hub that receives a group and sends it on counts it twice in `packets` |
| [chaos-14](fixed/chaos-14.md) | A hub with a NAT that receives a group and sends it on has an endless false outage |
| [chaos-15](fixed/chaos-15.md) | What a hub drops of a group is loss on the carrier that delivered it |
| [chaos-16](fixed/chaos-16.md) | an answer about a hub's probe lacked seconds, and did not name them |
| [chaos-17](fixed/chaos-17.md) | `inconclusive` names a restarted probe's healthy partner |
| [cooper-1](fixed/cooper-1.md) | A probe that restarts with an expired certificate exits, and spools nothing |
| [cooper-2](fixed/cooper-2.md) | If one probe was late at the backup, a restore hides final sums that the backup holds |
| [cooper-3](fixed/cooper-3.md) | `recover` throws away all that was spooled while a surviving collector refused it |
| [cooper-4](fixed/cooper-4.md) | After a restore, one dead edge probe costs all that its site's paths have spooled |
| [cooper-5](fixed/cooper-5.md) | After a restore, a final sum that reaches into a probe's lost time is served short |
| [cooper-6](fixed/cooper-6.md) | One damaged pack of minutes empties every summary and report whose period touches it |
| [cooper-7](fixed/cooper-7.md) | Seconds that are written off take their intact minutes with them |
| [cooper-8](fixed/cooper-8.md) | `plan` ignores zones, and sizes their collectors at 60% of what one failure needs |
| [cooper-9](fixed/cooper-9.md) | A renewal drops a collector's further hosts, and readers of its API are locked out |
| [cooper-10](fixed/cooper-10.md) | After a restore, spooled seconds take today's carrier, which is blamed for the former one's loss |
| [cooper-11](fixed/cooper-11.md) | After a restore, packets that came by a hand-off which has since been removed are lost |
| [cooper-12](fixed/cooper-12.md) | A collector that missed a longer retention calls rows expired that the others hold |
| [courier-1](fixed/courier-1.md) | a dead probe raises false alerts for delay, variation and watches |
| [courier-2](fixed/courier-2.md) | one dead probe anywhere silences the alert for a cluster that makes nothing final |
| [courier-3](fixed/courier-3.md) | a collector whose clock is put right expires an hour of results too early |
| [courier-4](fixed/courier-4.md) | time for which collectors were paused counts towards a probe's 6 hours |
| [courier-7](fixed/courier-7.md) | when two etcd members' disks hang, the status blames the healthy third |
| [courier-8](fixed/courier-8.md) | a hub's transit reads as no traffic while the source is late and the hub's other tap was blind |
| [courier-9](fixed/courier-9.md) | with one link between collectors cut, a failure is said to be spare, and no alert can fire |
| [courier-10](fixed/courier-10.md) | once seconds expire, an incident names another incident's flows as its worst |
| [courier-11](fixed/courier-11.md) | one lane's expiry withholds the sums of a late lane in the same shard |
| [courier-12](fixed/courier-12.md) | a watch's alert holds one carrier to another carrier's threshold |
| [delays-1](fixed/delays-1.md) | behind a NAT, a source that its site contradicts was trusted |
| [delays-2](fixed/delays-2.md) | a source that a hub's other hand-off contradicts is trusted on its other paths |
| [delays-3](fixed/delays-3.md) | a true clock file for a drifting clock was said to jump |
| [delays-4](fixed/delays-4.md) | a `bad_clock` incident names only the good clock |
| [delays-5](fixed/delays-5.md) | a path gets faster, and its carrier gets a `delay` incident |
| [delays-6](fixed/delays-6.md) | legs cannot borrow a source from an edge |
| [delays-7](fixed/delays-7.md) | `wan` could not borrow a source across a NAT |
| [delays-8](fixed/delays-8.md) | a hub's captures were 1.5 s wrong, and a leg showed 1.51 s within 12 µs |
| [delays-9](fixed/delays-9.md) | a path's `wan` trusts a source that its own leg has disproved |
| [delays-10](fixed/delays-10.md) | a hub's wrong source was blamed on a spoke alone |
| [delays-11](fixed/delays-11.md) | A group's direct leg has no delay, if a hub also receives the group |
| [delays-12](fixed/delays-12.md) | a source 400 ms from the collectors was trusted if the far probe borrowed its time |
| [delays-13](fixed/delays-13.md) | the same source at a hub was trusted on the other leg |
| [delays-14](fixed/delays-14.md) | no alert for a source that the collectors have dropped |
| [delays-15](fixed/delays-15.md) | a clock file's old line was taken for a new one |
| [delays-16](fixed/delays-16.md) | while a probe was cut off, the status blamed its neighbour's clock |
| [delays-17](fixed/delays-17.md) | the same source was trusted again while its uplink was down |
| [delays-18](fixed/delays-18.md) | a restart clears a source's difference from the collectors |
| [disks-1](fixed/disks-1.md) | A hub's acknowledged records were deleted while both ends of a path were late |
| [disks-2](fixed/disks-2.md) | A new site's first seconds waited for input that had been deleted |
| [disks-3](fixed/disks-3.md) | One flipped bit on one etcd member stopped the cluster |
| [disks-4](fixed/disks-4.md) | A collector did not notice that its folder was emptied |
| [disks-5](fixed/disks-5.md) | One damaged inode keeps a collector from ever starting |
| [disks-6](fixed/disks-6.md) | No shard moved while one collector's disk was full or dead |
| [drayman-1](fixed/drayman-1.md) | `raise-level` makes delivered ICMP errors in a tunnel lost (REGRESSION since 0.7.0) |
| [drayman-2](fixed/drayman-2.md) | tunnelled ICMP errors to a probe at level 1 hide real loss, on other sites' paths too (REGRESSION since 0.7.0) |
| [drayman-3](fixed/drayman-3.md) | after a restore, `verify` refuses a carrier's true report for a period that was not lost (REGRESSION since 0.7.0) |
| [drayman-4](fixed/drayman-4.md) | during an upgrade, a report mixes both releases' rules, and can never be proved |
| [drayman-5](fixed/drayman-5.md) | a carrier's outage of a group is lost in the hub, if the hub sends the receiver other traffic by a second carrier |
| [drayman-6](fixed/drayman-6.md) | if etcd has survived and a probe is cut off, a restore writes off 20 s that no probe had sent |
| [falconer-1](fixed/falconer-1.md) | after a restore, a carrier's total is final with nothing sent, and later final and breached |
| [falconer-2](fixed/falconer-2.md) | if it hears no probe, `recover` says that one second is gone, or none, whatever was lost |
| [falconer-3](fixed/falconer-3.md) | after a restore, the status has nothing unfinished while rows wait for probes that it has yet to hear |
| [falconer-5](fixed/falconer-5.md) | a network file that 0.7.0 accepted keeps every upgraded collector from starting (REGRESSION since 0.7.0) |
| [falconer-6](fixed/falconer-6.md) | one stray file makes a sound backup fail to restore, as "written by a later release" |
| [falconer-7](fixed/falconer-7.md) | after the upgrade, `verify` prints another hash for the same report (REGRESSION since 0.7.0) |
| [farrier-1](fixed/farrier-1.md) | `analyze` blames the wrong leg if only a hub's clocks are declared |
| [farrier-2](fixed/farrier-2.md) | `verify` calls a whole export of final roll-ups `INCOMPLETE` |
| [farrier-3](fixed/farrier-3.md) | `analyze` takes the joint of a joined first capture for a step of its clock |
| [farrier-4](fixed/farrier-4.md) | once the first capture's clock is put right, `analyze` puts all later rows in the wrong second |
| [flows-1](fixed/flows-1.md) | a flow with an undecided segment reads "0%" and "final" |
| [flows-3](fixed/flows-3.md) | Flows leaves out flows with no note, lossy ones too |
| [flows-4](fixed/flows-4.md) | behind a NAT, a flow's page marks the wrong carrier, and says "no samples" of measured segments |
| [flows-6](fixed/flows-6.md) | one-way traffic through a hub's NAT was all lost |
| [glazier-1](fixed/glazier-1.md) | a leg's true rise in delay is no incident while the far tap is blind (REGRESSION, 2392dbfa) |
| [glazier-2](fixed/glazier-2.md) | while a hub is blind, a path's alert holds one carrier to another's threshold (REGRESSION) |
| [glazier-3](fixed/glazier-3.md) | IPFIX counts a multicast flow by a receiver that had only part of it |
| [glazier-5](fixed/glazier-5.md) | a standby's lax threshold silences the loss alert of a route by a blind hub (REGRESSION) |
| [gleaner-1](gleaner-1.md) | loss is hidden when a hub sends the same data as its spoke (P42, P47) |
| [gleaner-2](fixed/gleaner-2.md) | a busy hub and one translated flow hide the loss of unrelated short flows (P42) |
| [gleaner-3](fixed/gleaner-3.md) | widening a watch makes a complete answer fail |
| [gleaner-5](fixed/gleaner-5.md) | false loss on the carrier that a receiver had pruned (P1, P49) |
| [gleaner-6](fixed/gleaner-6.md) | the first second of drops after a rejoin is in no row (minor) |
| [guards-1](fixed/guards-1.md) | A PIM Join Attribute hides the prunes after it |
| [guards-2](fixed/guards-2.md) | excluding a group's only source counts as a join (wrong answer: false loss; plain use; P197) |
| [guards-3](fixed/guards-3.md) | A change of tree counts as a leave |
| [guards-4](fixed/guards-4.md) | Other groups' leaves hide a joined group's outage |
| [hubs-1](fixed/hubs-1.md) | The source stops sending on a receiver's carrier, and the other is billed |
| [hubs-2](fixed/hubs-2.md) | A hub that stops forwarding a group is billed to the carrier before it |
| [hubs-3](fixed/hubs-3.md) | After the last receiver leaves, `egress` loses every packet |
| [hubs-4](fixed/hubs-4.md) | A hub's PIM join for its spoke ends the hub's own leave |
| [hubs-5](fixed/hubs-5.md) | On a shared Ethernet service, another site's join ends this site's leave |
| [hubs-6](fixed/hubs-6.md) | a maintenance window at a hub, or between hubs, was not left out |
| [hubs-7](fixed/hubs-7.md) | Two named circuits of one carrier are not told apart |
| [hubs-8](fixed/hubs-8.md) | a receiver that has left gives its carrier suspected outages |
| [hubs-9](fixed/hubs-9.md) | A group that changes carrier is taken to have been left |
| [hubs-10](fixed/hubs-10.md) | A prune is forgotten once its circuit is idle |
| [hubs-11](fixed/hubs-11.md) | A hub copies a group onto two carriers, and one's outage is split between them |
| [hubs-12](fixed/hubs-12.md) | one carrier's outage of a thin group is also a suspected outage of the other |
| [hubs-13](fixed/hubs-13.md) | a failover at a hub was no move |
| [hubs-14](fixed/hubs-14.md) | with two hubs on one carrier, an outage was placed between the ends of the path |
| [hubs-15](fixed/hubs-15.md) | Packets that a hub sends back leave their later legs out |
| [hubs-16](fixed/hubs-16.md) | an outage's incident lasted until failback |
| [hubs-17](fixed/hubs-17.md) | a middle carrier's window was not left out of `wan` |
| [hubs-18](fixed/hubs-18.md) | no alert when one carrier has both legs |
| [hubs-19](fixed/hubs-19.md) | A group that goes to one receiver by a hub, and to another directly, has invented legs |
| [hubs-20](fixed/hubs-20.md) | A group sent over both carriers through hubs shows none of one carrier's loss |
| [hubs-21](fixed/hubs-21.md) | Unicast over both carriers through hubs hides an outage after 3 s |
| [hubs-22](fixed/hubs-22.md) | A group over both carriers hides an outage, if its receiver is another site's hub |
| [hubs-23](fixed/hubs-23.md) | With two hubs, an outage is billed to the other hub's carrier |
| [hubs-24](fixed/hubs-24.md) | Scattered loss of copies through two hubs blames a healthy tap |
| [lockman-1](fixed/lockman-1.md) | one cut-off collector raises critical alerts for paths that are within their thresholds |
| [lockman-2](fixed/lockman-2.md) | beside a dead probe, a collector that misses a scrape raises false loss alerts |
| [lockman-3](fixed/lockman-3.md) | a young collector that was frozen raises the loss alert again, for an outage long past |
| [lockman-4](fixed/lockman-4.md) | after all collectors restart, the metrics' p99 is 50 ms off, "within 45 µs" |
| [lockman-5](fixed/lockman-5.md) | after a failover to another hub, the old leg's loss alert stays on |
| [lockman-6](fixed/lockman-6.md) | one probe's backlog silences the alert for a cluster that makes nothing final |
| [lockman-7](fixed/lockman-7.md) | with two collectors cut off from etcd, the third is said to be spare |
| [lockman-8](fixed/lockman-8.md) | under overload a healthy tap is called leaky, and a carrier's loss turns unknown |
| [lockman-9](fixed/lockman-9.md) | under thinning, a hub's way in gets a leg of its own, and a sound carrier is never `met` |
| [lockman-10](fixed/lockman-10.md) | with identical packets, recent seconds of a leg are missing, and nothing is named |
| [margin-1](fixed/margin-1.md) | an etcd member with a stalled disk counts as spare |
| [mason-1](fixed/mason-1.md) | one frame of a tunnel hides a whole second of an outage (REGRESSION) |
| [mason-2](fixed/mason-2.md) | a dead flow is not lost if its sender sends the hub the same datagrams (REGRESSION) |
| [mason-3](fixed/mason-3.md) | repeated outages of 50 ms are `inconclusive` where the traffic is answered (REGRESSION) |
| [mason-4](fixed/mason-4.md) | datagrams with no IP ID are lost through a hub's NAT, if the hub does not see them come (REGRESSION) |
| [mason-6](fixed/mason-6.md) | drops of packets with a TTL of 20 to 30 are `ttl_expired` on a path of four hops (REGRESSION) |
| [mason-7](fixed/mason-7.md) | under sampling, a hub's drops of a group are loss on a sound carrier's leg (REGRESSION) |
| [mason-9](fixed/mason-9.md) | a hub that renews a tunnel's outer header has its drops charged to a leg (REGRESSION) |
| [mason-10](fixed/mason-10.md) | a late failover into a tunnel that was busier before the outage is loss (REGRESSION) |
| [mason-11](fixed/mason-11.md) | under sampling, a few strangers to a server hide all the loss of other hosts' flows to it (REGRESSION) |
| [mason-12](fixed/mason-12.md) | after a receiver prunes one sender, another receiver's copies of it are lost on its other carrier |
| [mason-13](fixed/mason-13.md) | a packet sent over two circuits is lost in `end_to_end` while the delivering one's far tap is blind |
| [mason-14](fixed/mason-14.md) | bursts on one of a probe's interfaces hide the loss of a lane on another (REGRESSION) |
| [miller-1](fixed/miller-1.md) | a lane that fails over into a young, busier tunnel is lost |
| [miller-2](fixed/miller-2.md) | stray ESP frames from outside hide the loss of short flows |
| [miller-3](fixed/miller-3.md) | a short first fragment that comes alone is a stranger |
| [miller-4](fixed/miller-4.md) | a cut of one second is mostly unknown where hellos are 350 ms apart |
| [miller-5](fixed/miller-5.md) | an outage of a flow with a TTL of 15 turns into `ttl_expired` |
| [miller-6](fixed/miller-6.md) | a moved subnet is lost once the near tap blinks over one of its answers |
| [miller-7](fixed/miller-7.md) | datagrams with a short first fragment no longer match beside a remote mirror |
| [miller-8](fixed/miller-8.md) | quiet flows through a busy hub's NAT are lost if the hub uses the same service |
| [miller-9](fixed/miller-9.md) | a heartbeat with 0.3 ms of jitter still gets its neighbours' delay |
| [miller-10](fixed/miller-10.md) | a traceroute over more than 19 routers still reads as loss before a firewall that raises TTLs |
| [miller-11](fixed/miller-11.md) | what a hub's tap misses before its NAT is lost, though the far tap saw it arrive |
| [miller-12](fixed/miller-12.md) | a tunnel round the hand-off is no longer `unseen` if an edited flow has the same server |
| [miller-13](fixed/miller-13.md) | a live probe reports `capture_drops` for a short fragment that it held back |
| [miller-14](fixed/miller-14.md) | a stray frame still lets a dead tap vouch for 30 s, if its file goes on |
| [miller-15](fixed/miller-15.md) | a WAN's copy is still timed as the packet on a path with 8 ms of jitter |
| [miller-16](fixed/miller-16.md) | an `apply` still turns copies into lost packets at a tap that has each frame three times |
| [outlets-1](fixed/outlets-1.md) | A hub's blind tap clears the loss alert of the leg that begins there |
| [outlets-2](fixed/outlets-2.md) | With over 50 sites, a burst within the threshold raises the critical alert |
| [outlets-3](fixed/outlets-3.md) | With over 50 sites, a carrier's loss raises a second critical alert, "to other sites" |
| [outlets-4](fixed/outlets-4.md) | With over 50 sites, a path's first 8 lost samples do not count, so a breach raises no alert |
| [outlets-5](fixed/outlets-5.md) | A flow collector counts a multicast flow once for each receiver |
| [outlets-6](fixed/outlets-6.md) | `export` left out seconds that were not final, and exited 0 |
| [outlets-7](fixed/outlets-7.md) | Retiring a dead probe clears its carrier's loss alert |
| [outlets-8](fixed/outlets-8.md) | While the source is blind, an outage of a later leg is found only in its last 2 s |
| [outlets-9](fixed/outlets-9.md) | While one circuit's near tap is blind or retired, a total outage of the other circuit is unknown |
| [outlets-10](fixed/outlets-10.md) | An interrupted `restore` of a damaged backup could not be repeated |
| [outlets-11](fixed/outlets-11.md) | `verify` proved a carrier's total that was swapped for one site's |
| [outlets-12](fixed/outlets-12.md) | After the upgrade, `--network-version` refuses every earlier version until the next `apply` |
| [plumb-1](fixed/plumb-1.md) | the fix for ICMP errors hid lost pings where there was no NAT |
| [plumb-2](fixed/plumb-2.md) | the fix for outages behind a NAT gave false loss when its public subnet moved |
| [plumb-3](fixed/plumb-3.md) | a client behind a carrier's NAT gave false loss when its server's subnet moved |
| [plumb-5](fixed/plumb-5.md) | a source that was mended during a cut stayed dropped |
| [plumb-6](fixed/plumb-6.md) | a step between a clock file's first two lines was taken for a rate |
| [plumb-7](fixed/plumb-7.md) | a loose source outvoted good ones |
| [plumb-8](fixed/plumb-8.md) | a watch with torn datagrams is shed more than other flows |
| [porter-1](fixed/porter-1.md) | a datagram whose fragments take two circuits is lost while the second circuit's far probe is off |
| [porter-2](fixed/porter-2.md) | behind a remote mirror, torn tunnel packets are delivered |
| [porter-3](fixed/porter-3.md) | a traceroute reads as loss in a tunnel that inherits TTLs, or before a firewall that raises them |
| [porter-4](fixed/porter-4.md) | a heartbeat on another route than its neighbours gets their delay, and a false loss |
| [porter-5](fixed/porter-5.md) | `bytes` counts the later fragments of a tunnel twice |
| [porter-6](fixed/porter-6.md) | a moment of flooding at the source is loss on the other carrier |
| [porter-7](fixed/porter-7.md) | `analyze A B` loses a whole direction of a long path that is within the loss wait |
| [porter-9](fixed/porter-9.md) | a flow whose first 64 bytes never change is mostly unknown across a declared NAT |
| [porter-10](fixed/porter-10.md) | with named circuits, a flow that takes one inside a tunnel or NAT is 100% lost |
| [porter-11](fixed/porter-11.md) | an `apply` that changes sampling turns a tap's copies into packets, and loses them |
| [porter-12](fixed/porter-12.md) | as a far tap returns, a WAN's copy is timed as the packet |
| [proofer-1](fixed/proofer-1.md) | With many groups under the default sampling, loss is hidden or on the wrong carrier |
| [proofer-2](fixed/proofer-2.md) | With probes of two releases at a receiver, loss is on the carrier that it left |
| [proofer-3](fixed/proofer-3.md) | A hub's copy of a group makes a direct path wait for an idle standby |
| [proofer-4](fixed/proofer-4.md) | A receiver that has left a group waits for an idle standby |
| [proofer-5](fixed/proofer-5.md) | An outage after a failover that no tap saw is in no row of `wan` |
| [proofer-6](fixed/proofer-6.md) | Where two carriers meet, most of an outage is in no row of `wan` |
| [proofer-7](fixed/proofer-7.md) | A join on a link that went down turns a later leave into loss |
| [proofer-8](fixed/proofer-8.md) | A source site's own outage of a group is unknown while the receiver's edge probe is off |
| [proofer-9](fixed/proofer-9.md) | Frames flooded to the tap of a carrier's second circuit are lost there |
| [proofer-10](fixed/proofer-10.md) | After a probe's restart in an outage, loss is on the carrier that the receiver left |
| [proofer-11](fixed/proofer-11.md) | (P69, P74) A healthy chain of hubs gets backward legs, and false clock and circuit warnings |
| [public-1](fixed/public-1.md) | multicast behind an undeclared NAT is 100% false loss |
| [public-2](fixed/public-2.md) | a PIM prune inside GRE is not read, so a leave is false loss |
| [public-3](fixed/public-3.md) | a group copied into one tunnel for each receiver has delays outside their bound |
| [public-4](public-4.md) | An outage of a feed with a TTL under 20 is hidden as `ttl_expired` |
| [public-5](fixed/public-5.md) | nothing is delivered when NATs change both ports |
| [public-6](fixed/public-6.md) | `reordered` is not exact at 1 in 1 |
| [public-7](fixed/public-7.md) | pings that were dropped on their way to a NAT were never lost |
| [rates-1](rates-1.md) | ICMP errors that crossed a declared NAT were lost |
| [rates-2](fixed/rates-2.md) | shedding under a fixed rate hid a whole UDP stream |
| [rates-3](fixed/rates-3.md) | under `auto`, a new NAT binding gave loss |
| [rates-4](fixed/rates-4.md) | a watch that was shed to no sample was reported as `met` |
| [rates-5](fixed/rates-5.md) | under overload, torn datagrams of a watch were delivered |
| [rates-6](fixed/rates-6.md) | rows by DSCP have no `companions` |
| [rates-7](fixed/rates-7.md) | one message to many hosts counts as many independent samples |
| [rates-8](fixed/rates-8.md) | under `auto`, a path's only translated flow was lost |
| [rates-9](fixed/rates-9.md) | under `auto`, what a NAT's helper edits was lost |
| [rates-10](fixed/rates-10.md) | a whole datagram took another's torn fragments |
| [rates-11](fixed/rates-11.md) | under `auto`, a translated flow beside a scan was lost as the traffic ended |
| [readers-7](fixed/readers-7.md) | one old window widened the recent ones |
| [readers-8](fixed/readers-8.md) | `--limit` with a cursor file never moved on |
| [rigger-1](fixed/rigger-1.md) | a watch with loss in a tunnel is still `met` if the edge taps name no clock |
| [rigger-2](fixed/rigger-2.md) | `ingress` loses delivered packets if part of a flow takes a tunnel that the WAN drops from |
| [rigger-3](fixed/rigger-3.md) | one carrier's incident takes a path that another carrier took down at the same time |
| [roles-1](fixed/roles-1.md) | A valid file with several hubs stalled the cluster |
| [roles-2](fixed/roles-2.md) | a one-way outage is listed as "both ways", with counts from outside its time |
| [roles-3](fixed/roles-3.md) | A backup into an existing empty folder was not private |
| [roles-4](fixed/roles-4.md) | Nested dotted keys crashed the reader of network files |
| [roles-5](fixed/roles-5.md) | `verify` refuses the true CSV report of a carrier named `'-Blue, Inc` |
| [sawyer-1](fixed/sawyer-1.md) | a hub that ends a tunnel has its drops charged to a leg if the packet's hop limit is high (REGRESSION) |
| [sawyer-2](fixed/sawyer-2.md) | while one circuit's far probe is off, the other circuit's outage of a group is in no row of its carrier (REGRESSION) |
| [sawyer-3](fixed/sawyer-3.md) | a hub's flapping mirror still moves loss to the first leg, for a group or for flows of one packet |
| [sawyer-4](fixed/sawyer-4.md) | short flows that outlast the loss wait inside a hub are still in no row of the next leg |
| [sawyer-6](fixed/sawyer-6.md) | while the source is blind, two flows with the same content pass for a hub's NAT (REGRESSION) |
| [sawyer-7](fixed/sawyer-7.md) | a sender that moves off a dead circuit is still lost on it |
| [sawyer-8](fixed/sawyer-8.md) | a move of one sender during an outage makes the other's loss `left_group` (REGRESSION) |
| [sawyer-9](fixed/sawyer-9.md) | a join for a silent sender makes a hand-off owed all the site's other senders |
| [sawyer-10](fixed/sawyer-10.md) | after a restart in an outage, a receiver's legs hold another receiver's copies (REGRESSION) |
| [screens-1](fixed/screens-1.md) | a green 0% for a period that a probe did not wholly measure |
| [screens-2](fixed/screens-2.md) | no traffic is shown as "not known" while an unrelated probe is down |
| [screens-3](fixed/screens-3.md) | an incident's label names the wrong place, or none |
| [screens-4](fixed/screens-4.md) | the Overview's Leg and Transit views divide a path's loss by its number of steps |
| [screens-5](fixed/screens-5.md) | the traffic rate counts unmeasured time as no traffic |
| [screens-6](fixed/screens-6.md) | "Flows hit" of an incident at a hub leaves out the flows that passed through it |
| [screens-7](fixed/screens-7.md) | "lost the most" marks a leg that did not |
| [screens-8](fixed/screens-8.md) | four screens give a WAN that a tunnel bypasses as healthy or idle, without a word |
| [screens-9](fixed/screens-9.md) | a traceroute makes a healthy probe "blind", so the path has no figure and its report is `inconclusive` |
| [screens-10](fixed/screens-10.md) | behind a NAT, a flow's page says "no samples" of the segment that lost its packets |
| [screens-11](fixed/screens-11.md) | an incident's count is not that of the times beside it |
| [screens-12](fixed/screens-12.md) | on a path through hubs, Flows leaves out half of the flows without a word |
| [sieve-1](fixed/sieve-1.md) | A mirror session that is down at the first start reads as loss |
| [sieve-2](fixed/sieve-2.md) | After a restart, a port with only hellos blinds the tap |
| [sieve-3](fixed/sieve-3.md) | A tap with bursts of over 3 s never learns its habit |
| [sieve-4](fixed/sieve-4.md) | unaltered reports of 0.7.0 with a hub no longer verify (REGRESSION, 555d07e7; P269) |
| [sifter-1](fixed/sifter-1.md) | copies between two hubs put perfect clocks in dispute |
| [sifter-2](fixed/sifter-2.md) | a firewall that raises the TTL between two legs of one carrier puts perfect clocks in dispute |
| [sifter-3](fixed/sifter-3.md) | restarting an innocent probe acquits the site whose source is wrong |
| [sifter-4](fixed/sifter-4.md) | a fault that cannot explain a contradiction acquits the wrong site |
| [sifter-5](fixed/sifter-5.md) | a hub's discarded spare copy is lost in its transit when the next carrier drops the other |
| [sifter-6](fixed/sifter-6.md) | a disputed source is trusted again while its accuser's uplink is cut |
| [sifter-7](fixed/sifter-7.md) | a contradiction across a NAT, on a thin lane or of a minimum delay starts no dispute |
| [sifter-8](fixed/sifter-8.md) | one host's refusal of a sender hides an outage from another host that wants it |
| [sifter-9](fixed/sifter-9.md) | a receiver that narrows a group from all senders to one shows the others as lost |
| [sifter-10](fixed/sifter-10.md) | a refused sender's packets are lost once the probe restarts |
| [sifter-11](fixed/sifter-11.md) | with two hubs on both carriers, a dead leg's loss is put on a healthy one |
| [sifter-12](fixed/sifter-12.md) | a second feed with the same data hides a group's outage |
| [sifter-13](fixed/sifter-13.md) | one uncopied packet a second hides a dead carrier's loss of a copied flow |
| [sums-1](fixed/sums-1.md) | followers ignored `by=dscp` for live rows |
| [sums-2](fixed/sums-2.md) | a dead watch was `met` once it was renamed, or if it was added later |
| [sums-3](fixed/sums-3.md) | a window at a hub was not left out of the paths through it |
| [sums-4](fixed/sums-4.md) | a window between two hubs was not left out of the path's own lines |
| [sums-5](fixed/sums-5.md) | later traffic took an outage out of a final report |
| [sums-6](fixed/sums-6.md) | `verify` refused sound reports |
| [sums-7](fixed/sums-7.md) | `verify` passed altered reports |
| [sums-8](fixed/sums-8.md) | no loss alert for a breached leg, if the path's other leg is on the same carrier |
| [sums-9](fixed/sums-9.md) | a critical loss alert for a hub's path whose legs are within their thresholds |
| [sums-10](fixed/sums-10.md) | `export --step` wrote nothing and exited 0 while etcd was away |
| [sums-11](fixed/sums-11.md) | `export --follow` exited if its receiver was down at the start |
| [sums-12](fixed/sums-12.md) | a shared path's outage minutes fall to 0 when its minutes expire |
| [sums-13](fixed/sums-13.md) | Results stayed over the disk cap, though minutes were overdue |
| [sums-14](fixed/sums-14.md) | a hub's second carrier was `met`, though it carried a tunnel that nobody saw into |
| [surveyor-1](fixed/surveyor-1.md) | in a tunnel through a hub with one hand-off, a leg's outage is loss inside the hub |
| [surveyor-2](fixed/surveyor-2.md) | while the faster carrier's far tap is blind, `end_to_end` gives the slower copy's delay |
| [surveyor-3](fixed/surveyor-3.md) | packets that outlast the loss wait are unknown while another circuit's tap is blind (REGRESSION) |
| [surveyor-4](fixed/surveyor-4.md) | a NAT inside the source hides a busy hub's drops of short flows (REGRESSION) |
| [surveyor-5](fixed/surveyor-5.md) | a hub moves a group onto a dead circuit, and that leg has no row (REGRESSION) |
| [surveyor-6](fixed/surveyor-6.md) | a hub that never sees a group hides the loss on its direct leg (REGRESSION) |
| [surveyor-7](fixed/surveyor-7.md) | senders of one group that take different carriers give false loss |
| [surveyor-8](fixed/surveyor-8.md) | beside bursts and slow hellos, most of a flow's outage is `inconclusive` (REGRESSION) |
| [surveyor-9](fixed/surveyor-9.md) | a group's outage after a hub leaves its leg after 3 s, if other traffic takes another circuit |
| [surveyor-10](fixed/surveyor-10.md) | while a source's tap is blind, that carrier's drops of a group are loss on another carrier |
| [surveyor-11](fixed/surveyor-11.md) | behind an undeclared NAT, a subnet's outage is wholly `inconclusive` (REGRESSION) |
| [tanner-1](fixed/tanner-1.md) | After a restore, seconds that a retirement and a lost folder's reports made final are judged again |
| [tanner-2](fixed/tanner-2.md) | An upgrade from 0.7.0 makes part of an earlier restore's hole read as no traffic |
| [tanner-3](fixed/tanner-3.md) | `recover` puts an outdated network file in force, though the backup knows it as outdated |
| [tanner-4](fixed/tanner-4.md) | With one collector cut from two others, the status blames those two, and says that the cluster has stopped |
| [tanner-5](fixed/tanner-5.md) | A second restore names the first outage's measured seconds as lost |
| [tanner-6](fixed/tanner-6.md) | Once a newer backup turns up, the sum at its end is served short |
| [tanner-7](fixed/tanner-7.md) | A probe that was cut off before the retirements counts as their witness, and final rows change |
| [thatcher-1](fixed/thatcher-1.md) | what a flapping mirror misses is lost if the flow is sprayed over two circuits (REGRESSION) |
| [thatcher-2](fixed/thatcher-2.md) | a carrier's copies that its flapping mirror misses are lost |
| [thatcher-3](fixed/thatcher-3.md) | what a flapping mirror misses of a slower flow is lost |
| [thatcher-4](fixed/thatcher-4.md) | `analyze` calls lost what one dark interface of a capture misses |
| [thatcher-5](fixed/thatcher-5.md) | what a flapping fibre misses is lost if the other fibre has the lane's answers |
| [thatcher-6](fixed/thatcher-6.md) | `ingress` loses every packet while the probe of the faster of two carriers is off |
| [thatcher-7](fixed/thatcher-7.md) | while one carrier's far tap is blind, its row delivers the other's queued copies |
| [thatcher-8](fixed/thatcher-8.md) | while a source's hand-off is off, `end_to_end` and `egress` time the wrong copy |
| [thatcher-10](fixed/thatcher-10.md) | `analyze` loses one-way traffic when the first capture's clock steps back |
| [thatcher-11](fixed/thatcher-11.md) | a sender that a receiver has pruned is lost by its other carrier |
| [thatcher-12](fixed/thatcher-12.md) | while one of a receiver's probes is off, another receiver's copies are lost on its other carrier |
| [thatcher-13](fixed/thatcher-13.md) | a group that comes over two circuits is lost in `end_to_end` while the delivering one's far probe is off |
| [thatcher-14](fixed/thatcher-14.md) | after PIM's switch to the shortest path, a sender is lost on the shared tree's carrier |
| [thatcher-15](fixed/thatcher-15.md) | an outage that begins within 5.5 s of another sender's prune is `left_group` |
| [thatcher-16](fixed/thatcher-16.md) | what a hub's only hand-off misses as it flaps is taken to go direct |
| [thatcher-17](fixed/thatcher-17.md) | packets that outlast the loss wait inside a hub are in no row of the next leg |
| [thatcher-18](fixed/thatcher-18.md) | `analyze` never lines up a hub's captures by the packets that pass through it |
| [thatcher-19](fixed/thatcher-19.md) | loss of a sender that has gone back to the shared tree is `inconclusive` (REGRESSION) |
| [thatcher-20](fixed/thatcher-20.md) | while a receiver's probe is off, a group is lost on the carrier that it never took |
| [thatcher-21](fixed/thatcher-21.md) | a hand-off that has joined a silent sender is owed the other senders of its group |
| [upkeep-1](fixed/upkeep-1.md) | While shards spread over new zones, one crash stopped all saving |
| [upkeep-2](fixed/upkeep-2.md) | A probe that missed a multicast `apply` gives short final rows with no reason, and the report says `met` |
| [upkeep-3](fixed/upkeep-3.md) | A restore threw away all that 0.6.0's probes had spooled |
| [upkeep-4](fixed/upkeep-4.md) | after a restore, the lost results of a removed site read as no traffic |
| [upkeep-5](fixed/upkeep-5.md) | After a restore, legs waited for hub batches that were gone |
| [upkeep-6](fixed/upkeep-6.md) | declaring a group turned its unmeasured past into no traffic |
| [upkeep-7](fixed/upkeep-7.md) | after a `via` was applied, the first leg was no single carrier's |
| [upkeep-8](fixed/upkeep-8.md) | Batches under a site name that never came into force blocked a spool |
| [upkeep-9](fixed/upkeep-9.md) | `add-collector` confirmed an address at which nothing listened |
| [warden-1](fixed/warden-1.md) | After a restore, seconds that `retire` made final are judged again |
| [warden-2](fixed/warden-2.md) | After a restore, a dead probe that was taken out of the file left seconds unfinished |
| [warden-3](fixed/warden-3.md) | After 64 edits of the file, a restore's hole reads as no traffic |
| [warden-4](fixed/warden-4.md) | `apply` is dated before rows that are final, and a breached watch leaves the report |
| [warden-5](fixed/warden-5.md) | After 64 edits, a replay of earlier time was silently dropped |
| [warden-6](fixed/warden-6.md) | A file that never came into force threw a cut-off probe's backlog away |
| [warden-7](fixed/warden-7.md) | A damaged `keys.txt` revoked a good key until a restart |
| [warden-8](fixed/warden-8.md) | The backup's old disk cap expired restored rows at once |
| [warden-9](fixed/warden-9.md) | `recover` writes results off, and says only "etcd has everything that the collectors know" |
| [warden-10](fixed/warden-10.md) | Rows that come back from a newer backup are never rolled up, and are still called lost |
| [warden-11](fixed/warden-11.md) | `recover` ignores today's file if an earlier version had the same text |
| [wheeler-1](wheeler-1.md) | with six collectors, a replay into closed time neither warns nor fails |
| [wheeler-2](fixed/wheeler-2.md) | an edge's wrong clock gives a `bad_clock` incident that names only the good hand-off |
| [witness-1](fixed/witness-1.md) | A collector that wakes answers `last=` and the matrix with an old window, and names nothing |
| [witness-2](fixed/witness-2.md) | after an edit of a watch, its earlier rows read as no traffic |
| [witness-3](fixed/witness-3.md) | A cut-off collector refuses a new name with 400, which ends a follower |
| [witness-4](fixed/witness-4.md) | `export --follow --last` lost its first page if the receiver died at once |
| [witness-5](fixed/witness-5.md) | After a short failover, the metrics' median delay is 50 ms off, "within 49 µs" |
| [witness-6](fixed/witness-6.md) | `incidents` gives an empty list and exit 0 for time that is still awaited |
| [witness-7](fixed/witness-7.md) | a follower skipped the rows of the time in which it waited for a frozen collector |
| [witness-8](fixed/witness-8.md) | After a full disk, `paths --follow >> FILE` has a row on no readable line |
| [witness-9](fixed/witness-9.md) | A follower warns of expired rows only the first time |
| [witness-10](fixed/witness-10.md) | `verify` says that true rows and reports "do not match" if its first collector is cut off |
| [witness-11](fixed/witness-11.md) | With five collectors, one cut link turns final totals provisional again |

## Fixed

| Bug | What |
|---|---|
| [a-hubs-group-seems-to-expire](fixed/a-hubs-group-seems-to-expire.md) | A group's loss inside a hub reads as an expired TTL |
| [a-later-stage-hides-a-lost-twin](fixed/a-later-stage-hides-a-lost-twin.md) | A later stage hides the loss of one of two identical packets |
| [another-sites-group-hides-a-standby](fixed/another-sites-group-hides-a-standby.md) | Another receiver's copy is lost, where a second site sends to the group |
| [first-leg-of-another-copy](fixed/first-leg-of-another-copy.md) | A group's first leg is credited to another receiver's carrier |
| [health-read](fixed/health-read.md) | The check of an etcd member's health made a plain read |
| [late-accounts](late-accounts.md) | After a restore with etcd surviving, some rows stayed provisional with a clean status |
| [moved-groups](fixed/moved-groups.md) | A group that moves to a hub has its loss in the hub, or on its old carrier |
| [nat-beside-multicast](fixed/nat-beside-multicast.md) | a source that a hub contradicts is still trusted on `wan` |
| [own-like](fixed/own-like.md) | a heartbeat that begins to take a hub's NAT is lost for 3 s |
| [same-data-alibi](fixed/same-data-alibi.md) | an edited flow is lost while another carrier's tap misses the same data |
| [witness-of-a-swap](witness-of-a-swap.md) | the simulation took probes for witnesses that knew no more than the copy |
| [prune-beside-an-idle-circuit](fixed/prune-beside-an-idle-circuit.md) | An outage before a hub reads as a leave, after the receiver has changed circuits |
| [routes-310000021](fixed/routes-310000021.md) | A served leg differs from the one that the saved batches give |
| [routes-310000033](fixed/routes-310000033.md) | Beside a blind hub, the next hub's steps are turned round |
| [added-collector](added-collector.md) | a probe that was cut off while a collector was added in a site had its loss unknown |
| [clock-contradicted](../wrong-sources.md) | At 16 sites a lying clock broke bounds, and gave untrue reasons |
| [opening-gap](opening-gap.md) | blind rows before a probe's first frame |
| [missing-rows-on-a-full-machine](missing-rows-on-a-full-machine.md) | A leg or transit that thinning emptied had no row |
| [again-1](fixed/again-1.md) | jobs that took over 10 s on every replica were all thrown away |
| [again-2](fixed/again-2.md) | captures from before an `apply`, replayed through a pipe, still gave false loss |
| [again-3](fixed/again-3.md) | after a change of prefixes, a replay of older captures hid real loss on every lane |
| [again-4](fixed/again-4.md) | no witness was awaited if the probes' streams had ended when the copy was made |
| [again-5](fixed/again-5.md) | batches that 7510b10 spooled under a probe's own file were doubted |
| [again-6](fixed/again-6.md) | One-way local traffic to the same port hid a cut-off subnet's loss |
| [again-7](fixed/again-7.md) | with most probes down, a cold start held the others' rows for over 10 s |
| [alert-leads](fixed/alert-leads.md) | Five smaller faults of the alerts |
| [alerts-1](fixed/alerts-1.md) | A dead probe cleared a true loss alert, and raised a false one |
| [alerts-2](fixed/alerts-2.md) | over 50 sites, alerts ignored an `[[sla]]` that names only `dst_site` |
| [alerts-3](fixed/alerts-3.md) | A blip of a tap silenced `SojournPathUnknown` |
| [alerts-4](fixed/alerts-4.md) | A distrusted source that was then lost was believed again |
| [alerts-5](fixed/alerts-5.md) | Unknown packets cleared `SojournPathLoss` while the loss went on |
| [alerts-6](fixed/alerts-6.md) | A source that jumped behind one loose reading was not distrusted |
| [alerts-7](fixed/alerts-7.md) | A new, good clock source was distrusted for a minute |
| [alerts-8](fixed/alerts-8.md) | The status said that a clock stepped where only queues moved |
| [answer-leads](fixed/answer-leads.md) | Three smaller faults of answers |
| [aside-without-room](fixed/aside-without-room.md) | a file that was set aside came back minutes after the disk had room again |
| [audit-1](fixed/audit-1.md) | a collector that had been cut off outvoted two lost disks |
| [audit-2](fixed/audit-2.md) | Collectors never reached an etcd member whose name's first address drops packets |
| [audit-3](fixed/audit-3.md) | the second `recover` changed final rows inside the hole that the first had named |
| [audit-4](fixed/audit-4.md) | An old cluster that ran again took the backup folder from its successor |
| [audit-5](fixed/audit-5.md) | With five etcd members, two that started late and together hung |
| [audit-6](fixed/audit-6.md) | A rebuild of etcd hung if one of two founders stopped just after the roll call |
| [audit-7](fixed/audit-7.md) | Three of five empty etcd members could fail to found a cluster |
| [audit-8](fixed/audit-8.md) | probes on new folders vouched that a restore had lost nothing |
| [audit-9](fixed/audit-9.md) | time after all streams had ended and were retired still turned final as no traffic |
| [auditor-1](fixed/auditor-1.md) | A 2 s blip hid a tunnel's 10-minute outage from the incidents and the console |
| [auditor-2](fixed/auditor-2.md) | A 3 s outage on another carrier hid a tap that was dead for 10 minutes |
| [auditor-3](fixed/auditor-3.md) | `outage_minutes` counted time in which the far probe was off, or nothing was sent |
| [auditor-4](fixed/auditor-4.md) | a minute's blindness in two hours gave a thin sampled path 88.7% coverage |
| [auditor-5](fixed/auditor-5.md) | One path's long trouble took in brief ones at two other sites |
| [auditor-6](fixed/auditor-6.md) | another carrier's maintenance window made a carrier's total `inconclusive` |
| [auditor-7](fixed/auditor-7.md) | The loss alert held `egress` and `ingress` to 1%, whatever the threshold |
| [auditor-8](fixed/auditor-8.md) | A dead tunnel, or a site's dead inside, raised no alert if its senders backed off |
| [auditor-9](fixed/auditor-9.md) | an outage that outlasted its maintenance window counted as available |
| [auditor-10](fixed/auditor-10.md) | the console ranked flows by samples lost |
| [auditor-11](fixed/auditor-11.md) | 10% loss for 10 minutes after a failover was no incident |
| [auditor-12](fixed/auditor-12.md) | a watch's line was `final`, and its seconds then changed |
| [clients-1](fixed/clients-1.md) | A gap in one of two mirror sessions read as loss |
| [clients-2](fixed/clients-2.md) | A mirror's own dropped fragments read as loss |
| [clients-3](fixed/clients-3.md) | `order=loss` ranked by lost samples |
| [clients-4](fixed/clients-4.md) | a carrier's total counted unseen packets again for each watch |
| [clients-5](fixed/clients-5.md) | `verify` called a sound chain broken |
| [clients-6](fixed/clients-6.md) | the stream passed over expired rows without a word |
| [clients-7](fixed/clients-7.md) | `--follow` stayed on a collector that was cut off |
| [clients-8](fixed/clients-8.md) | Packets to the probe's own host vouched for a dead mirror |
| [clients-9](fixed/clients-9.md) | a probe never reached a collector whose name's first address drops packets |
| [clients-10](fixed/clients-10.md) | Someone else's mirror across the WAN gave false loss and hid real loss |
| [clients-11](fixed/clients-11.md) | Two collectors' disks failed, nothing turned final, and no alert fired |
| [clients-12](fixed/clients-12.md) | A probe with no place on the axis kept one minute of unsaved batches, not ten |
| [clients-13](fixed/clients-13.md) | a read of the clock file that hung was shown nowhere, and no later source was read |
| [clients-14](fixed/clients-14.md) | A large pcapng file was thrown away, as the probe said hello too late |
| [clients-15](fixed/clients-15.md) | Gaps in a numbered GRE mirror were ignored if its lanes were one-way |
| [clients-16](fixed/clients-16.md) | on a 10 Mb/s link, the backlog of a 30 s cut took over 3 minutes |
| [console-1](fixed/console-1.md) | Separate bursts became one long, mild incident |
| [console-2](fixed/console-2.md) | A green figure where the loss was not known |
| [console-3](fixed/console-3.md) | a held link changed |
| [console-4](fixed/console-4.md) | untrue reasons |
| [console-5](fixed/console-5.md) | at 7 days or more, a path's headlines vanished or named the wrong stage |
| [console-6](fixed/console-6.md) | tracks that do not exist |
| [console-7](fixed/console-7.md) | an incident's "Flows hit" lost the carrier and the site |
| [console-8](fixed/console-8.md) | Hold dropped the newest incidents |
| [console-9](fixed/console-9.md) | a one-path report quoted another path's figure |
| [console-10](fixed/console-10.md) | smaller faults |
| [core-1](fixed/core-1.md) | A read error that passed in seconds deleted stored minutes |
| [core-2](fixed/core-2.md) | An outage of etcd made the collectors expire young results |
| [core-3](fixed/core-3.md) | the stream passed over expired rows without a word |
| [core-4](fixed/core-4.md) | one hung disk made healthy collectors answer without their rows |
| [core-5](fixed/core-5.md) | A probe that sheds sampling needed 97 s for the backlog of a 30 s outage |
| [core-6](fixed/core-6.md) | A disk that was put back forked the chains, and packets counted twice |
| [core-7](fixed/core-7.md) | One failed sync of a page lost rows that the log still had |
| [core-8](fixed/core-8.md) | With default retention, results filled a small disk |
| [core-9](fixed/core-9.md) | a long outage of one probe, or of etcd, hung the cluster for good |
| [core-10](fixed/core-10.md) | A passing read error destroyed stored seconds if part of their file still read |
| [counter-order](fixed/counter-order.md) | the metrics counted 7 s of a suspected outage of 13 |
| [desk-1](fixed/desk-1.md) | A carrier's `outage_minutes` took in a whole maintenance window if another path blipped within it |
| [desk-2](fixed/desk-2.md) | Mild loss on a busy path hid a thin path's outage |
| [desk-3](fixed/desk-3.md) | Across a renaming, answers under the old name, and the stream under either, silently lacked the other name's time |
| [desk-4](fixed/desk-4.md) | The metric of unavailable time counted seconds twice |
| [desk-5](fixed/desk-5.md) | Upgrading probes one by one gave false loss beside a mirror between sites |
| [desk-6](fixed/desk-6.md) | A collector that led a path for a moment kept that moment's percentiles |
| [desk-7](fixed/desk-7.md) | An `end_to_end` report listed a carrier's window as left out, and counted it |
| [desk-8](fixed/desk-8.md) | After a written-off backup turned up, `verify` called a sound chain broken |
| [desk-9](fixed/desk-9.md) | When a lost disk turned up, seconds that it never had were no longer named |
| [desk-10](fixed/desk-10.md) | A follower skipped rows after its machine lost power |
| [desk-11](fixed/desk-11.md) | One packet on another carrier took an earlier outage out of a carrier's report, which turned `met` |
| [desk-12](fixed/desk-12.md) | Removing a site dropped its watch's line from past reports |
| [desk-13](fixed/desk-13.md) | `SojournWatchLoss` fired for 2% loss under a limit of 5% |
| [desk-14](fixed/desk-14.md) | Traffic that went round a carrier in its window counted as unseen |
| [desk-15](fixed/desk-15.md) | A mirror to a site that gets nothing else read as 100% loss |
| [doctor-clock](fixed/doctor-clock.md) | `doctor` gave no fix for a clock that it could not read |
| [doubled-tap-and-repeated-acks](fixed/doubled-tap-and-repeated-acks.md) | A twin was folded into its sibling's copy, and timed from it |
| [doubled-tap-counts-twice](fixed/doubled-tap-counts-twice.md) | A tap whose copies trail by up to 3 ms counted a heartbeat twice |
| [empty-export](fixed/empty-export.md) | `export` of sums over a replay wrote no row, and said nothing |
| [empty-keys](fixed/empty-keys.md) | An empty `keys.txt` let replaced keys in |
| [evidence-any-site](fixed/evidence-any-site.md) | the evidence route took a site that never existed |
| [evidence-overwritten](fixed/evidence-overwritten.md) | A failed `verify --save-evidence` destroyed the earlier evidence |
| [far-carriers-watch](fixed/far-carriers-watch.md) | A watch on a shared path had no line if only the far carrier had thresholds for it |
| [field-1](fixed/field-1.md) | A tap that sees only connections' first packets read as an outage |
| [field-2](fixed/field-2.md) | A file stamped by two clocks read as 100% loss |
| [field-3](fixed/field-3.md) | `analyze A B` left out QUIC hosts |
| [field-4](fixed/field-4.md) | Coarse stamps in a pcap file put variation far outside its bound |
| [field-6](fixed/field-6.md) | A few frames with wrong stamps were timed, a second outside the bound |
| [filtered-mirror](fixed/filtered-mirror.md) | A port filter that kept only the first fragments of a mirror's wrapping gave false loss |
| [firewall-shifts-sequences](fixed/firewall-shifts-sequences.md) | a SYN that matched cleared its rewritten flow |
| [founders-list](fixed/founders-list.md) | a late founder of etcd whose list of members had changed never got in |
| [fresh1-1](fixed/fresh1-1.md) | A few local datagrams to the same port hid a thin flow's real loss |
| [fresh4-1](fixed/fresh4-1.md) | one frame that the probe's host sends into its VXLAN mirror makes a later stop of the mirror false loss |
| [fresh4-2](fixed/fresh4-2.md) | TCP through a balancer was false loss where the taps see one direction |
| [fresh4-4](fixed/fresh4-4.md) | a burst of unrelated VPN traffic turned a tap's leak into false loss |
| [fresh4-5](fixed/fresh4-5.md) | in `analyze a.pcap b.pcap`, one connection's queue turned other flows round |
| [fresh4-6](fixed/fresh4-6.md) | heartbeats over two carriers that are lost in an `ingress` outage can read as delivered late |
| [fresh4-8](fixed/fresh4-8.md) | a UDP tunnel whose first byte looks like RTP's gave false loss |
| [fresh5-2](fixed/fresh5-2.md) | after a restore onto other names, one surviving old collector keeps every probe from the new cluster |
| [fresh6-1](fixed/fresh6-1.md) | one packet a minute on another carrier let that carrier's window erase an outage |
| [fresh6-2](fixed/fresh6-2.md) | a path that was moved off a carrier for its window lost an outage on the other |
| [fresh6-3](fixed/fresh6-3.md) | after one stray packet on another carrier, the delay alert died with its collector |
| [fresh6-4](fixed/fresh6-4.md) | the delay alert of a path with under 100 samples died with its collector |
| [fresh7-1](fixed/fresh7-1.md) | probes that had met a disk of a former cluster, or were cut off, gave false loss in a cluster founded anew |
| [fresh7-3](fixed/fresh7-3.md) | probes gave up today's network file for the older one of a cluster that was founded anew |
| [fresh8-1](fixed/fresh8-1.md) | A subnet's outage behind a second edge probe was listed twice |
| [fresh8-2](fixed/fresh8-2.md) | With three edge probes, a carrier's outage raised a second alert |
| [fresh8-3](fixed/fresh8-3.md) | A dead edge probe kept a finished incident of `wan` ongoing |
| [fresh8-4](fixed/fresh8-4.md) | Two strays in an outage gave it to the other carrier's window |
| [fresh8-5](fixed/fresh8-5.md) | an outage that lone tries followed had no outage minutes |
| [fresh8-6](fixed/fresh8-6.md) | In a window of over an hour, strays still erased the other carrier's loss |
| [fresh9-1](fixed/fresh9-1.md) | On a bursty lane, a stray a second hid most of a dead server's loss |
| [fresh9-2](fixed/fresh9-2.md) | A tap's only ERSPAN session was remembered as beside a plain port |
| [fresh9-4](fixed/fresh9-4.md) | A translated RTP stream read as lost once its receiver sent RTCP |
| [fresh11-1](fixed/fresh11-1.md) | a former cluster's hole ended too early, and final rows changed |
| [fresh11-2](fixed/fresh11-2.md) | a late `recover` applied the file that its machine was installed with |
| [fresh11-3](fixed/fresh11-3.md) | after a restore, a lane with no probe heard read as no traffic |
| [fresh11-5](fixed/fresh11-5.md) | a former cluster's results were never named for a lane whose probes all had new folders |
| [fresh12-1](fixed/fresh12-1.md) | a dead edge probe turned a breach `inconclusive`, and a final total then changed |
| [fresh12-2](fixed/fresh12-2.md) | one small flow that failed over gave an outage to the other carrier |
| [fresh12-3](fixed/fresh12-3.md) | two outages of 20 s became one of 620 s, on a thin path with slight loss |
| [fresh12-4](fixed/fresh12-4.md) | 1.2% loss of other traffic hid a tunnel's outage from the incidents |
| [fresh13-1](fixed/fresh13-1.md) | beside a short snap length, a stream with a fixed header read as lost |
| [fresh13-2](fixed/fresh13-2.md) | with a short loss wait, a short snap length gave false loss on a quiet lane |
| [fresh13-3](fixed/fresh13-3.md) | a short snap length made a leaky tap's misses read as loss |
| [fresh13-4](fixed/fresh13-4.md) | one-way ESP that a gateway opens before the edge read as an outage |
| [fresh13-5](fixed/fresh13-5.md) | a missed watch made a leaky tap's misses read as loss |
| [fresh14-2](fixed/fresh14-2.md) | a change that was applied in a new cluster's first minute was dated back over the spools |
| [fresh14-3](fixed/fresh14-3.md) | one probe on a new folder made a late `recover` apply a stale file |
| [fresh15-4](fixed/fresh15-4.md) | a quiet edge's loss was listed twice when another edge lost packets elsewhere |
| [full-at-start](fixed/full-at-start.md) | a lone collector that started on a full disk lacked some final rows until its next start |
| [half-closed](fixed/half-closed.md) | IPFIX skipped rows for a receiver that shut its own side at once |
| [history-1](fixed/history-1.md) | a path with both ends late passed for no traffic |
| [history-2](fixed/history-2.md) | recent seconds were left out around a collector's fault |
| [history-3](fixed/history-3.md) | a late or blind hand-off was called a tunnel |
| [history-4](fixed/history-4.md) | time with both sites' probes off passed for no traffic |
| [history-5](fixed/history-5.md) | a machine whose disk is put back has an etcd member that panics at every start |
| [history-6](fixed/history-6.md) | Metrics counted packets twice when a collector briefly lost etcd |
| [history-7](fixed/history-7.md) | the end of a stream closed time that the next run had spooled |
| [hung-reliever](fixed/hung-reliever.md) | nobody stepped in for a collector that hung after taking a late shard |
| [incidents-in-flux](fixed/incidents-in-flux.md) | Incidents were called over while their rows were still late |
| [judge-1](fixed/judge-1.md) | two strays gave Blue's outage to Red's window, once senders had backed off |
| [judge-2](fixed/judge-2.md) | after a failover, a Blue that was up for under a fifth of the time stayed Red's |
| [judge-3](fixed/judge-3.md) | a dead edge probe kept an incident of `wan` ongoing, where the far site had no hand-off |
| [judge-4](fixed/judge-4.md) | One firewall reset in 2 s hid 70% of the other direction's real loss |
| [judge-5](fixed/judge-5.md) | a sampled path that was dead for 30 minutes was an incident of about one |
| [judge-6](fixed/judge-6.md) | one outage of a polled path was 24 incidents |
| [judge-7](fixed/judge-7.md) | one lossy subnet behind a second edge probe was up to four incidents |
| [keeper-1](fixed/keeper-1.md) | after a restore, the spool of a site that the backup lacks was thrown away, unnamed |
| [keeper-2](fixed/keeper-2.md) | the upgrade steps left etcd members that never took a new authority |
| [keeper-3](fixed/keeper-3.md) | after machines were replaced, the runbook's steps for a lost etcd hung, or left no spare member |
| [keeper-4](fixed/keeper-4.md) | a drill on a replaced collector's machine took the real probes' reports |
| [keeper-5](fixed/keeper-5.md) | after a restore, spooled time was judged under the backup's carriers |
| [keeper-6](fixed/keeper-6.md) | after a restore, probes ignored the cluster if a change had been made and taken back since the backup |
| [keeper-7](fixed/keeper-7.md) | `export` left out a late probe's paths, said nothing and exited 0 |
| [keeper-8](fixed/keeper-8.md) | a subnet that moved during the upgrade was false loss in the old probes' spools |
| [lagging-wan](fixed/lagging-wan.md) | a provisional sum gave a false unseen share |
| [lanes-1](fixed/lanes-1.md) | A tap that lacked some flows for a while was not caught, if anything the other way never arrived |
| [lanes-2](fixed/lanes-2.md) | A mirror that overlapped a plain port was left out whole, and its other flows were lost |
| [lanes-3](fixed/lanes-3.md) | Local clients of the same servers hid half of a black hole |
| [lanes-4](fixed/lanes-4.md) | One DNS answer to port 37008 blinded a probe on a gateway for good |
| [lanes-5](fixed/lanes-5.md) | An ERSPAN session that stopped beside a plain port was false loss |
| [lanes-6](fixed/lanes-6.md) | At a tap whose copies trail, an outage counted its packets and losses twice |
| [lanes-7](fixed/lanes-7.md) | Trailing taps at both ends of one-way traffic gave double counts, false loss and wrong delays |
| [lanes-8](fixed/lanes-8.md) | A trailing tap that lacks one copy in twenty gave false loss |
| [lanes-9](fixed/lanes-9.md) | At a trailing tap, a retransmission was timed from the lost original |
| [lanes-10](fixed/lanes-10.md) | One-way flows through a full proxy, or a NAT to a high port, were 100% lost |
| [lanes-11](fixed/lanes-11.md) | Heartbeats on routes of unequal length were taken for a routing loop, and lost |
| [lanes-12](fixed/lanes-12.md) | Somebody's ERSPAN within a site turned an outage there into deliveries |
| [lanes-13](fixed/lanes-13.md) | An `ingress` outage of one-way ESP was unknown after its first seconds |
| [lanes-15](fixed/lanes-15.md) | A bursty tap that was briefly blind gave false loss if its outbound traffic went to a third site |
| [lanes-16](fixed/lanes-16.md) | A true `--clock-error-us` turned one-way traffic round, and its loss vanished |
| [lanes-17](fixed/lanes-17.md) | A probe that restarted while its mirror was down reported 100% loss |
| [lanes-18](fixed/lanes-18.md) | A mirror in VXLAN or plain GRE that stopped read as loss |
| [lanes-19](fixed/lanes-19.md) | Gaps in a feeding ERSPAN's numbers read as loss if its addresses lay in two sites |
| [lanes-20](fixed/lanes-20.md) | With packet trains, a mirror that only passed the tap was taken for its feed |
| [lanes-21](fixed/lanes-21.md) | A few video calls hid 40% of a cut-off subnet's loss |
| [late-apply](fixed/late-apply.md) | a longer loss wait that reached etcd long after its order held up its first seconds |
| [late-copy-counted](fixed/late-copy-counted.md) | Late copies counted as sent in ingress |
| [late-copy-timed](fixed/late-copy-timed.md) | A late copy was timed in place of its packet |
| [late-order](fixed/late-order.md) | a probe whose sealing trails its frames took up a new network file late |
| [ledger4-1](fixed/ledger4-1.md) | a probe deleted its unplaced spool when its clock source locked before its uplink returned |
| [ledger4-2](fixed/ledger4-2.md) | a stream with no frame declared a gap over its own unplaced spool |
| [ledger4-3](fixed/ledger4-3.md) | a probe that restarted out of its name server's reach made all loss unknown |
| [ledger4-5](fixed/ledger4-5.md) | such a probe also read no frame for 30 s |
| [ledger-1](fixed/ledger-1.md) | over 64 restarts of a probe that was out of reach left rows waiting |
| [ledger-2](fixed/ledger-2.md) | probes that spooled out of reach after their streams had ended passed for no traffic |
| [ledger-3](fixed/ledger-3.md) | time in which two streams had ended and were retired turned final as no traffic |
| [ledger-4](fixed/ledger-4.md) | two probes that missed an `apply` gave final false loss |
| [ledger-5](fixed/ledger-5.md) | a prefix that was added while the sender was cut off gave short rows with no reason |
| [ledger-6](fixed/ledger-6.md) | A late sender's seconds were neither shown nor named if the far site had a blind `ingress` row |
| [ledger-7](fixed/ledger-7.md) | Taps that sampled differently gave a false `unseen` share |
| [ledger-8](fixed/ledger-8.md) | a second replay under a live probe's name cost that probe its spool |
| [ledger-9](fixed/ledger-9.md) | a replacement that was restarted before it reached a collector passed for a replay |
| [ledger-10](fixed/ledger-10.md) | a collector that thawed made an ended stream close its next run's spool |
| [lost-ping](fixed/lost-ping.md) | a lost echo reply was unknown |
| [lucky-start](fixed/lucky-start.md) | A healthy thin path had suspect time if its first seconds had samples by luck |
| [marked-slot](fixed/marked-slot.md) | after a restore, a second could wait on for one lost slot |
| [merged-incidents](fixed/merged-incidents.md) | One path's loss took in another site's |
| [office-1](fixed/office-1.md) | 64 applies after a site was removed, its past breach turned `met` |
| [office-2](fixed/office-2.md) | `report --start T` dropped the paths of a site whose probe was dead |
| [office-3](fixed/office-3.md) | with a large network file, `apply` erased versions that rows still waited under |
| [office-4](fixed/office-4.md) | A thin sampled path's p99 variation was 0 and `met`, where the truth was 30 ms |
| [office-5](fixed/office-5.md) | An `end_to_end` report counted a window as a breach, if the window named the far site |
| [office-6](fixed/office-6.md) | Taking a host off a watch rewrote past reports |
| [office-7](fixed/office-7.md) | With two taps on one carrier, an outage of 100 s was printed as two, and 200 s |
| [office-8](fixed/office-8.md) | Scattered loss on a thin sampled path was reported as outages, and availability was `breached` |
| [office-9](fixed/office-9.md) | A blip on a path from Blue to Red raised the critical loss alert, on Blue |
| [office-10](fixed/office-10.md) | An outage on a path from Blue to Red was put on Blue alone |
| [office-11](fixed/office-11.md) | after a restore, all time since an old pause of the probes was named as lost |
| [office-12](fixed/office-12.md) | A carrier's window counted as a breach on paths from a site with only an edge probe |
| [office-13](fixed/office-13.md) | One packet on another carrier made a watch's line forget its path's blind time |
| [office-14](fixed/office-14.md) | A follower on a slow link that fell a page behind never got another row |
| [office-15](fixed/office-15.md) | After a site changed carrier, the old carrier's past breach on the way into it turned `met` |
| [office-16](fixed/office-16.md) | Once flow minutes had expired, a carrier's report dropped a breached watch, and was `met` |
| [office-17](fixed/office-17.md) | `verify` proved a sum whose period ran past what was final |
| [old-loss](fixed/old-loss.md) | reports that an earlier restore had lost made sound disks seem old |
| [older-directory](fixed/older-directory.md) | after a restart, a collector that was cut off took a probe back to an older network file |
| [one-to-one-nat](fixed/one-to-one-nat.md) | a 1:1 NAT between edge and hand-off read as loss |
| [open-seconds](fixed/open-seconds.md) | Two answers about seconds that were not final said too much |
| [operator-1](fixed/operator-1.md) | Two empty collectors founded a rival cluster |
| [operator-2](fixed/operator-2.md) | A disk from before a restore brought back its network file |
| [operator-3](fixed/operator-3.md) | A site that was added after the backup vanished unnamed |
| [operator-4](fixed/operator-4.md) | A disk that turned up was partly deleted before it was copied |
| [operator-5](fixed/operator-5.md) | A late backup deleted rows that it already held |
| [operator-6](fixed/operator-6.md) | A second restore from one backup reused heights |
| [operator-7](fixed/operator-7.md) | `up` failed after it was interrupted while it rebuilt etcd |
| [operator-8](fixed/operator-8.md) | One flipped bit in the manifest made a backup useless |
| [operator-9](fixed/operator-9.md) | collectors on bare mount points acknowledged batches |
| [operator-10](fixed/operator-10.md) | a retirement outlived the probe's return |
| [operator-11](fixed/operator-11.md) | The old machine of a moved collector knocked the real one out |
| [operator-12](fixed/operator-12.md) | A first backup or a restore that had failed could not be repeated |
| [operator-13](fixed/operator-13.md) | a restore turned spooled time into false loss |
| [operator-14](fixed/operator-14.md) | `up` never started again after `remove-collector` |
| [operator-15](fixed/operator-15.md) | probes never learned a collector's new address |
| [operator-16](fixed/operator-16.md) | An etcd member from before a rebuild is let in, with other contents than the rest |
| [order-waits](fixed/order-waits.md) | an order never ended with one disk full and one collector down |
| [outage-order](fixed/outage-order.md) | A report's count of outages depended on the order of its taps |
| [own-file](fixed/own-file.md) | probes with only their own, outdated file vouched for each other |
| [own-file-seeds](fixed/own-file-seeds.md) | a few seeds disagreed on where a probe's own file is outdated |
| [paper-1](fixed/paper-1.md) | One packet on another carrier let that carrier's window erase a real outage |
| [paper-2](fixed/paper-2.md) | A final `breached` turned `inconclusive` when one packet arrived on another carrier half an hour later |
| [paper-3](fixed/paper-3.md) | Adding a host to a watch turned its real breach `inconclusive` |
| [paper-4](fixed/paper-4.md) | After a collector started, the recount raised the loss alert on a path within its limit |
| [paper-5](fixed/paper-5.md) | A blip raised the loss alert if one packet of the second before came by another carrier |
| [paper-7](fixed/paper-7.md) | A busy spell let a thin, jittery path's variation read as 0 and `met` |
| [paper-8](fixed/paper-8.md) | Outages that each lost 50 samples of 50 were taken for chance |
| [paper-9](fixed/paper-9.md) | Three alerts still died with the collector that counted them |
| [paused-start](fixed/paused-start.md) | a probe with no source that was held up at its start put packets in the wrong second |
| [probes-1](fixed/probes-1.md) | no restart applied a changed clock |
| [probes-2](fixed/probes-2.md) | A mirror that flapped gave false loss |
| [probes-3](fixed/probes-3.md) | Two unreadable spool files blocked the backlog for ever |
| [probes-4](fixed/probes-4.md) | A second of read errors turned spooled batches into `spool_lost` |
| [probes-5](fixed/probes-5.md) | a replay under a live probe's name threw away its backlogs |
| [probes-6](fixed/probes-6.md) | A small step of a stream's clock put delays outside their bound |
| [probes-7](fixed/probes-7.md) | a second copy of a probe voided the first one's gaps |
| [probes-8](fixed/probes-8.md) | A tap with one leg down read as 100% loss after a restart, or when the leg vanished |
| [probes-9](fixed/probes-9.md) | probes never learned a collector's new address |
| [probes-11](fixed/probes-11.md) | An unreadable newest spool file stopped the probe from starting |
| [probes-12](fixed/probes-12.md) | A flipped bit in a gzip capture was reported as healthy capture |
| [probes-13](fixed/probes-13.md) | A source 37 s off gave 100% loss beside another source |
| [probes-14](fixed/probes-14.md) | One far-future stamp in a file failed the replay |
| [probes-15](fixed/probes-15.md) | Equal short snap lengths could hide all loss |
| [probes-16](fixed/probes-16.md) | `/healthz` was 200 while the spool's disk hung |
| [probes-17](fixed/probes-17.md) | A clock that leapt ahead made the cap delete reports a minute old |
| [probes-18](fixed/probes-18.md) | a resumed replay lost the rest of its file |
| [readers-1](fixed/readers-1.md) | IPFIX over TCP skipped pages when its receiver restarted |
| [readers-2](fixed/readers-2.md) | a maintenance window counted as downtime |
| [readers-3](fixed/readers-3.md) | a path cut while its sending probe was off was `met` |
| [readers-4](fixed/readers-4.md) | `verify --evidence` passed a sum whose period was edited |
| [readers-5](fixed/readers-5.md) | a carrier's window missed paths that leave on it |
| [readers-6](fixed/readers-6.md) | a renamed site's report took other sites' outages |
| [readers-7](fixed/readers-7.md) | one old window widened the recent ones |
| [readers-8](fixed/readers-8.md) | `--limit` with a cursor file never moved on |
| [readers-9](fixed/readers-9.md) | a carrier's report left out a path that is wholly in a tunnel |
| [readers-10](fixed/readers-10.md) | An incident that began late in a period was missing from its list |
| [recheck-1](fixed/recheck-1.md) | `verify` failed true sums in evidence that 0.5.0 saved |
| [record5-1](fixed/record5-1.md) | while an edge probe was late, a line of `wan` was final and `met`, and then changed |
| [record5-2](fixed/record5-2.md) | as a site's backlog arrived, seconds in which the far site was off read as no traffic |
| [record5-3](fixed/record5-3.md) | with a site's edge probe retired, an outage of its uplink read as no traffic |
| [record-1](fixed/record-1.md) | with four or more collectors, `apply` erased a version that rows waited under |
| [record-2](fixed/record-2.md) | A stray packet or a failover made a carrier's window count as a breach |
| [record-3](fixed/record-3.md) | The recount held a backup carrier's loss and delay against the main one |
| [record-4](fixed/record-4.md) | After a path had moved, its outages were counted on the carrier that it left |
| [record-5](fixed/record-5.md) | a reader of minutes closed the time that restarted streams were spooling |
| [record-6](fixed/record-6.md) | A scrape closed the minute between two replays |
| [record-7](fixed/record-7.md) | seconds in which both ends were over their budget passed for no traffic |
| [record-8](fixed/record-8.md) | a start that got no frame was taken for a replay, and closed time to the end of the hour |
| [record-9](fixed/record-9.md) | A probe that learnt of a new rate late changed it in mid-second |
| [record-10](fixed/record-10.md) | A declared clock that was a few seconds off began with a final second of 100% false loss |
| [rematch-1](fixed/rematch-1.md) | Real loss read as duplicates where the way back is quicker than the way there |
| [rematch-2](fixed/rematch-2.md) | One bare ping shut the mirror that fed a tap, for good |
| [rematch-3](fixed/rematch-3.md) | Taps disagreed on whether to open a mirror between sites |
| [rematch-5](fixed/rematch-5.md) | A last tap that lacks a fifth of the short flows gave false loss at 1 in 16 |
| [repeated-incidents](fixed/repeated-incidents.md) | Carrier-wide loss on thin paths was listed as several incidents |
| [report-dates](fixed/report-dates.md) | The console's report for a month in local time began 23 hours early |
| [report-leads](fixed/report-leads.md) | Four smaller faults of reports and alerts |
| [reread-1](fixed/reread-1.md) | With scrapes a minute apart, any dead probe kept every loss alert from firing |
| [reread-2](fixed/reread-2.md) | one restored disk made `recover` write off what the other disks held |
| [reread-3](fixed/reread-3.md) | Reports asked for path by path lacked their incidents |
| [reread-4](fixed/reread-4.md) | the last minute of a replay of fresh files stayed provisional |
| [reread-5](fixed/reread-5.md) | `verify` rejected true sums over a written-off hole |
| [reread-6](fixed/reread-6.md) | as cut-off probes returned, a busy second had no row and was not named |
| [restart-blame](fixed/restart-blame.md) | a handoff probe's restart hid the next second's loss as `tap_missed_packets` |
| [restored-age](fixed/restored-age.md) | roll-ups expired soon after a restore |
| [restorer-1](fixed/restorer-1.md) | `recover` wrote off a new cluster's own waiting seconds |
| [restorer-2](fixed/restorer-2.md) | after a late `recover`, probes never took the new cluster's file |
| [restorer-3](fixed/restorer-3.md) | a lane with no probe heard at the first `recover` was judged again |
| [restorer-4](fixed/restorer-4.md) | a follower of a lost cluster skipped the new one's first rows untold |
| [restorer-5](fixed/restorer-5.md) | `apply` of the unchanged file before `recover` hid all spooled loss |
| [restorer-6](fixed/restorer-6.md) | after a late `recover`, running probes learned no collector's address |
| [restorer-7](fixed/restorer-7.md) | after a restore, the named hole got new final rows |
| [restorer-8](fixed/restorer-8.md) | `recover` straight after a new founding did not wait for the probes |
| [restorer-9](fixed/restorer-9.md) | `recover` with a stale file turned the spools into false loss |
| [retry-1](fixed/retry-1.md) | True frames between two stray stamps passed for strays |
| [retry-2](fixed/retry-2.md) | In `analyze a b`, one unanswered datagram made a host's answered traffic lost |
| [retry-3](fixed/retry-3.md) | A tunnel's middle piece that came 5 ms after its last was loss |
| [retry-4](fixed/retry-4.md) | `verify` rejected true sums over a period in which a site was renamed |
| [retry-5](fixed/retry-5.md) | One carrier's maintenance window erased another's unseen share |
| [retry-6](fixed/retry-6.md) | A path's outage was missing from `outage_minutes` if a busier path failed later |
| [retry-7](fixed/retry-7.md) | In `analyze a b`, a firewall that raised the TTL turned one-way traffic round |
| [retry-8](fixed/retry-8.md) | Taking a site out of the file and of a watch dropped the watch's past line |
| [retry-9](fixed/retry-9.md) | Stray stamps gave false loss under a loss wait of 1 s or less |
| [retry-10](fixed/retry-10.md) | Loss that made a tap's only flow time out was unknown |
| [retry-11](fixed/retry-11.md) | Packets that pass the first tap twice, between one and two trips apart, were false loss |
| [retry-12](fixed/retry-12.md) | A shared path cleared a carrier by the other carrier's looser threshold |
| [retry-13](fixed/retry-13.md) | Pieces of a public tunnel that took another hand-off were loss |
| [retry-14](fixed/retry-14.md) | A site that took over a former name got the renamed site's lines and incidents |
| [retry-15](fixed/retry-15.md) | A carrier's own report named another carrier |
| [retry-16](fixed/retry-16.md) | Stray stamps in a live stream were timed |
| [retry-17](fixed/retry-17.md) | WAN loss was lost again in `ingress` if a tunnel's pieces came last first |
| [row-availability](fixed/row-availability.md) | A row's availability counted chance runs of sampled loss as outages |
| [row-variation](fixed/row-variation.md) | A row's variation on a thin sampled path was far below the truth, and outside its range |
| [rows-1](fixed/rows-1.md) | A second sighting over 1 ms later gave false loss, double counts and wrong delays |
| [rows-2](fixed/rows-2.md) | A routing loop past the first tap read as loss, once for each lap |
| [rows-3](fixed/rows-3.md) | internet traffic at a site hid a WAN outage, and named a NAT |
| [rows-4](fixed/rows-4.md) | one VPN user made a cut-off subnet unknown |
| [rows-5](fixed/rows-5.md) | Fragments inside a fragmented tunnel: WAN loss was reported as delivered, and then as lost in `ingress` |
| [rows-6](fixed/rows-6.md) | Torn datagrams were delivered in `wan` above 256 orphans a second |
| [rows-7](fixed/rows-7.md) | A firewall's resets got a healthy tap blamed, and hid other loss |
| [rows-8](fixed/rows-8.md) | A heartbeat in a priority class was unknown, or timed against the wrong beat |
| [rows-9](fixed/rows-9.md) | a public NAT or IPsec on some of a host's flows read as loss |
| [rows-10](fixed/rows-10.md) | A tunnel or load balancer hid all of a carrier's loss, and a healthy tap was blamed |
| [rows-11](fixed/rows-11.md) | loss from congestion by downloads was hidden |
| [rows-12](fixed/rows-12.md) | rewriting of some packets within flows read as loss |
| [second-1](fixed/second-1.md) | Beyond 100 episodes, one packet on another carrier took outages from the carrier |
| [second-2](fixed/second-2.md) | One packet a second the other way brought back K35's false loss |
| [second-3](fixed/second-3.md) | a rebuild of etcd hung if a founder was killed just before it saved its token |
| [second-4](fixed/second-4.md) | the seconds around a written-off hole never rolled up or expired |
| [second-5](fixed/second-5.md) | probes on new folders with slow clocks vouched that a restore had lost nothing |
| [second-6](fixed/second-6.md) | 3% loss on a busy path hid a thin path's outage of 3 minutes |
| [second-7](fixed/second-7.md) | after a rollback that a probe witnessed late, a follower skipped new rows |
| [second-8](fixed/second-8.md) | `verify` called a sound chain broken if the export ended before the `recover` |
| [second-9](fixed/second-9.md) | a late founder threw its seat away if the others had been restarted |
| [second-10](fixed/second-10.md) | Once minutes had expired, one stray packet took an outage from its carrier again |
| [second-11](fixed/second-11.md) | after a rollback, a backup or a restored disk kept the losing chain unnoticed |
| [second-12](fixed/second-12.md) | Any loss on a busy path hid a thin path's suspected outage |
| [second-13](fixed/second-13.md) | a replacement probe with a fast clock passed for a replay |
| [second-14](fixed/second-14.md) | after a drill, a rebuild of etcd shut the real cluster out of its backup folder |
| [seed-42](fixed/seed-42.md) | Reports took 1.00% of a link just after a cut |
| [seed-32001498](fixed/seed-32001498.md) | a second kept waiting for an acknowledged batch |
| [seed-61000365](fixed/seed-61000365.md) | a blind row was missing between two runs |
| [seed-61015296](fixed/seed-61015296.md) | A restarted probe with no clock source gave one false loss |
| [seed-62006270](fixed/seed-62006270.md) | full disks passed for the end of all input |
| [seed-74001385](fixed/seed-74001385.md) | a probe on a thin link sent nothing while a collector that it had left held a report |
| [seed-82023190](fixed/seed-82023190.md) | a collector that had lost its ledger waited for no witness |
| [seed-83202435](fixed/seed-83202435.md) | `recover` beside a probe that had just started gave blind rows to time before the probes began |
| [seed-83291627](fixed/seed-83291627.md) | `recover` wrote off a new cluster's first seconds, though no disk was lost |
| [settings-1](fixed/settings-1.md) | a renamed site's rows vanished 64 versions later |
| [settings-2](fixed/settings-2.md) | a longer loss wait stranded seconds |
| [settings-3](fixed/settings-3.md) | no restart applied a changed clock |
| [settings-4](fixed/settings-4.md) | an outage had no rows if a site was renamed while a probe was cut off |
| [settings-5](fixed/settings-5.md) | faulty renewal files shut everyone out of etcd |
| [settings-6](fixed/settings-6.md) | sums that span a site's first or last second stayed provisional |
| [settings-7](fixed/settings-7.md) | The documented way to shut out a removed probe's key did nothing |
| [settings-8](fixed/settings-8.md) | the expiry warning clears while the expiring certificate is still in use |
| [settings-9](fixed/settings-9.md) | a removed probe was retired while it sent its backlog |
| [settings-10](fixed/settings-10.md) | on a thin link a new network file came minutes late |
| [short-flows](fixed/short-flows.md) | Short one-way flows behind a source NAT gave false loss |
| [slow-folder](fixed/slow-folder.md) | a probe's folder that was made under a slow clock may vouch for time before it existed |
| [sparse-ticks](fixed/sparse-ticks.md) | A coarse clock went unnoticed in a sparse capture, and delays left their bound |
| [stale-draft](fixed/stale-draft.md) | after all streams ended, a second's rows could stay provisional for good |
| [stamp-of-zero](fixed/stamp-of-zero.md) | `analyze` refused a file with one stamp of 0 if its clock was declared |
| [standby-role](fixed/standby-role.md) | a stream's role as a standby did not follow the network file |
| [stayed-open](fixed/stayed-open.md) | `analyze` gave up with "stayed open" after a clock jumped seconds ahead for a moment |
| [steady-loss](fixed/steady-loss.md) | Steady loss of 0.3 to 0.5% made thousands of incidents, and hid true ones |
| [step-and-back](fixed/step-and-back.md) | A free clock that steps and soon steps back put delays outside their bound |
| [stepped-sides](fixed/stepped-sides.md) | With no network file, a clock that steps can put hosts on the wrong side |
| [steward-1](fixed/steward-1.md) | after a restore with etcd surviving, seconds that had been waiting read as no traffic |
| [steward-3](fixed/steward-3.md) | `verify` called a sound chain broken where seconds had expired amid the rows |
| [steward-4](fixed/steward-4.md) | a network file was refused for the dots in a comment |
| [steward-5](fixed/steward-5.md) | after every disk and etcd were lost with no backup, earlier time read as no traffic |
| [steward-6](fixed/steward-6.md) | running probes ignored the `apply`s of a cluster that was founded anew |
| [storage-1](fixed/storage-1.md) | a longer loss wait stranded seconds whose input was deleted |
| [storage-2](fixed/storage-2.md) | One unreadable sector in a staged log kept a collector from starting |
| [storage-3](fixed/storage-3.md) | one backlog took the room that the other needed |
| [storage-4](fixed/storage-4.md) | a passing read error disowned input for good |
| [storage-5](fixed/storage-5.md) | A disk that was full for seconds expired young results, and the expiry spread |
| [storage-6](fixed/storage-6.md) | renaming a site while a probe was away stranded seconds |
| [storage-7](fixed/storage-7.md) | With short flows, results outgrew the cap until the disk was full |
| [stream-place](fixed/stream-place.md) | a collector's stream stayed on blocks that the cluster had disowned |
| [tag-left-in-cooked-frame](fixed/tag-left-in-cooked-frame.md) | A VLAN tag left in a cooked frame read as 100% loss |
| [tally-1](fixed/tally-1.md) | after a site lost its edge probe, `end_to_end` passed a cut-off path for no traffic |
| [tally-2](fixed/tally-2.md) | a collector that had been down undid a later `retire` |
| [tally-3](fixed/tally-3.md) | a removed probe lost its backlog if one collector could not hear it |
| [tally-4](fixed/tally-4.md) | one read that hung held a backlog without end, though two other copies were sound |
| [tally-5](fixed/tally-5.md) | `/flows` passed a cut-off sender's traffic off as none |
| [tally-6](fixed/tally-6.md) | probes that followed a withdrawn version gave final false loss |
| [tally-7](fixed/tally-7.md) | with one link down, two of four collectors moved shards back and forth without end |
| [tally-8](fixed/tally-8.md) | captures from before an `apply` were sampled under the new file, and gave final false loss |
| [tally-9](fixed/tally-9.md) | a firewall's idle timeout stopped the whole cluster |
| [taps-1](fixed/taps-1.md) | Behind a source NAT, streams that are seldom answered were lost |
| [taps-2](fixed/taps-2.md) | At a tap inside a VXLAN fabric, an outage of one-way traffic was unknown |
| [taps-3](fixed/taps-3.md) | In an outage, senders' quick retries were taken for a tap's copies |
| [taps-4](fixed/taps-4.md) | When a plain port stopped beside a mirror of the same point, the tap needed a restart |
| [taps-5](fixed/taps-5.md) | Beside a passing mirror, a flow that a firewall always drops was delivered |
| [taps-6](fixed/taps-6.md) | A brief mirror of a few flows that passed the tap hid all later loss |
| [taps-7](fixed/taps-7.md) | A tunnel on a conferencing port gave false loss for one-way flows |
| [taps-8](fixed/taps-8.md) | With coarse stamps, a firewall that raises the TTL turned the traffic round |
| [thin-1](fixed/thin-1.md) | while one collector was frozen, thin sites fell behind without limit |
| [thin-2](fixed/thin-2.md) | 1 to 3% loss on a thin, long uplink held rows for 20 to 80 s |
| [thin-3](fixed/thin-3.md) | a probe's warnings took its reports to twice the 1% |
| [thin-4](fixed/thin-4.md) | An outage in both directions was 72% unknown if its servers had local clients |
| [thin-5](fixed/thin-5.md) | A local TCP upload hid a blocked port's loss, as `packets_rewritten` |
| [thin-6](fixed/thin-6.md) | after `apply` lowered `link_mbps`, the next file came at the old rate |
| [thin-7](fixed/thin-7.md) | after `apply` lowered `link_mbps`, a thin site fell behind without limit |
| [thin-catch-up](fixed/thin-catch-up.md) | on the thinnest links, the backlog of a 30 s cut takes over a minute |
| [timed-pairs](fixed/timed-pairs.md) | Senders that send every packet twice on a timer were counted once |
| [tools-1](fixed/tools-1.md) | A backup that reaches only a stale collector takes the folder back to an older network file |
| [tools-2](fixed/tools-2.md) | `backup --reread` destroys 255 good blocks for one flipped bit |
| [tools-3](fixed/tools-3.md) | A probe that got a new authority before the collectors exited, and spooled nothing |
| [tools-4](fixed/tools-4.md) | `up` on a restored folder ignored the file that it was given |
| [tools-5](fixed/tools-5.md) | `plan` passed a thin link on which the probe shed at half the planned load |
| [tools-6](fixed/tools-6.md) | One late backup marks all the older seconds in the folder as expired, though it holds them |
| [tools-7](fixed/tools-7.md) | A drill's copy is accepted into the real backup folder, and no real backup works again |
| [tools-8](fixed/tools-8.md) | After a restore, rows vanished unnamed if `recover` heard only a probe that had been away |
| [tools-9](fixed/tools-9.md) | An empty `keys.txt` let a replaced key in again |
| [tools-10](fixed/tools-10.md) | The runbook's `restore` fails on a machine that has just had the package installed |
| [tools-11](fixed/tools-11.md) | `recover` did not see that it followed a restore |
| [tools-12](fixed/tools-12.md) | One unreadable sector that holds a whole small file stops the restore of everything |
| [tools-13](fixed/tools-13.md) | `doctor` passes a bundle that every collector refuses |
| [tools-14](fixed/tools-14.md) | A lost disk cannot be brought back into a cluster that was restored at other addresses |
| [tools-15](fixed/tools-15.md) | After a restore with one damaged roll-up, no backup ever finishes again |
| [tools-16](fixed/tools-16.md) | One flipped bit in a backup's record of expiry cost a shard's roll-ups |
| [torn-incidents](fixed/torn-incidents.md) | Heavy loss on one thin path was listed in pieces, and an outage from too late |
| [trailing-copies](fixed/trailing-copies.md) | Late copies with an unchanged hop limit, on thin lanes or beside another fault |
| [tunnel-beside-plain-site](fixed/tunnel-beside-plain-site.md) | One peer's tunnel hid another peer's loss |
| [two-carrier-beats](fixed/two-carrier-beats.md) | A heartbeat that is sent over two carriers counted twice in ingress, or was lost |
| [unheard-sites](fixed/unheard-sites.md) | a collector with an outdated network file did not name the sites that it lacked |
| [unplaced-owed](fixed/unplaced-owed.md) | `recover` closed time that restarted probes had spooled |
| [unread-end](fixed/unread-end.md) | a passing read fault at a probe's start could cost its newest spool file |
| [unreadable-start](fixed/unreadable-start.md) | a lone collector that started while its disk failed to read stayed stuck |
| [unsaved-directory](fixed/unsaved-directory.md) | a probe never tried again to save a directory |
| [unsaved-owed](fixed/unsaved-owed.md) | `recover` gave up batches that a probe held while its spool's disk failed |
| [unseen-in-a-hole](fixed/unseen-in-a-hole.md) | A replica that lacked a block said that traffic passed no hand-off |
| [up-late-witness](fixed/up-late-witness.md) | `up` on a folder that was put back did not run `recover` if the probes came after it was ready |
| [verify-withheld](fixed/verify-withheld.md) | `verify` proves a false sum where the cluster withholds the period's provisional rows |
| [watch-minute](fixed/watch-minute.md) | Once seconds had expired, a host that left a watch took its last minute's loss along |
| [window-ways](fixed/window-ways.md) | A carrier's window still erased other carriers' loss, and missed some of its own |
| [wires-1](fixed/wires-1.md) | A mirror that stopped read as loss if the probe's LAN had hellos or ARP |
| [wires-2](fixed/wires-2.md) | `apply` made a probe forget that a mirror's session was silent |
| [wires-3](fixed/wires-3.md) | IPsec that carries whole subnets was 100% lost in `ingress` |
| [wires-4](fixed/wires-4.md) | A NAT of the source at the receiving site made one-way flows 100% lost |
| [wires-5](fixed/wires-5.md) | Behind a remote mirror, a public NAT read as 100% loss |
| [wires-6](fixed/wires-6.md) | A WAN's numbered GRE passed for a mirror, and its loss was hidden |
| [wires-7](fixed/wires-7.md) | A GRE keepalive's answer was timed from its ride inside the keepalive |
| [wires-8](fixed/wires-8.md) | Flows that failed over into a tunnel got a healthy tap blamed, and hid other loss |
| [wires-9](fixed/wires-9.md) | A tunnel that carries internet traffic between sites was 100% lost in `ingress` |
| [wires-10](fixed/wires-10.md) | A steady tunnel between public addresses on an unlisted UDP port was 100% loss |
| [wires-11](fixed/wires-11.md) | A routing loop across the WAN that outlasts the loss wait counted each packet 20 to 30 times |
| [wires-12](fixed/wires-12.md) | Somebody's ERSPAN through a router blinded a probe on that router for good |
| [wires-13](fixed/wires-13.md) | Somebody's ERSPAN within a site hid real loss at a plain tap |
| [K1](fixed/K1.md) | Reports with no place on the axis were lost when their placing failed to save |
| [K2](fixed/K2.md) | a lone collector kept waiting for a batch that it had acknowledged |
| [K3](fixed/K3.md) | a retired probe was not heard for 7 s after the collectors were back |
| [K5](fixed/K5.md) | `recover` adopted a block that only one disk held |
| [K6](fixed/K6.md) | `recover` could pick the loser of two blocks |
| [K7](fixed/K7.md) | A confirmed order was forgotten if etcd and all power went just after it |
| [K8](fixed/K8.md) | `recover` closed more seconds than it had to |
| [K10](fixed/K10.md) | bytes whose sync failed in a killed process passed for durable |
| [K11](K11.md) | clocks that were ahead from the start closed time that was yet to come |
| [K14](fixed/K14.md) | late input was dropped after 64 versions of the network file |
| [K20](fixed/K20.md) | false loss for a quiet host behind a public NAT, whose server is public too |
| [K22](fixed/K22.md) | A packet that takes 1.978 s beside its lost twin is reported lost |
| [K23](fixed/K23.md) | False duplicates among twins behind IPsec, after silent taps |
| [K27](fixed/K27.md) | Two carriers with a second fault in a tap or clock give a few wrong mixes |
| [K28](fixed/K28.md) | A healthy tap was named after a change of the network file |
| [K32](fixed/K32.md) | An idle stream whose writer first stalls as a packet passes gives false loss |
| [K35](fixed/K35.md) | A bursty tap could be blind for about a second unnoticed, which read as loss |
| [K36](fixed/K36.md) | A thin unknown tunnel among much off-lane UDP was missed, so the tap vouched for frames that it could not read |
| [K38](fixed/K38.md) | `analyze` with no network file left out a flow that was wholly lost, and guessed the direction of one-way traffic |
| [K39](fixed/K39.md) | A few mixes have a delay outside its bound, or flag good clocks as degraded |
| [K40](fixed/K40.md) | In a file or stream, a free clock that steps where few packets are sampled gives wrong seconds or counts |
| [K42](fixed/K42.md) | Slews still break bounds slightly |
| [K43](fixed/K43.md) | A probe with no source that hears only a wrong collector clock follows it and can show false loss |
| [K46](fixed/K46.md) | A leap-smearing source is not detected |
| [K47](fixed/K47.md) | A bound was broken at a probe with no clock source, among identical packets |
| [K48](fixed/K48.md) | an outage that loses no sample could be `met` |
| [K50](fixed/K50.md) | Loss that is spread over a site's thin paths was no incident |
| [K53](fixed/K53.md) | a provisional second that was named in `unavailable` could take a loss back |
| [K54](fixed/K54.md) | The stream did not say what older `wan` rows lack |
| [K56](fixed/K56.md) | Alerts missed what a collector counted between its last scrape and a crash |
| [K57](fixed/K57.md) | with over three collectors, the status could call a replay finished too early |
| [K63](fixed/K63.md) | a backlog that filled two thirds of a disk stalled live seconds |
| [K65](fixed/K65.md) | a probe that was long out of reach passed for a replay |
| [K66](fixed/K66.md) | Behind readers who never read, a large ranking or a new stream of flows could time out |
| [K67](fixed/K67.md) | A request to etcd has 1 s in all, so a large network file needs a link of over 11 Mb/s |
| [K70](fixed/K70.md) | etcd does not read `keys.txt`, so a replaced collector or etcd key still opens etcd, where heads can be rewritten |
| [K72](fixed/K72.md) | Empty etcd members' roll call is not authenticated |
| [K74](fixed/K74.md) | "Only an administrator can give orders" and "no payload leaves a probe" have no test |
| [K85](fixed/K85.md) | README's "Lost means lost" and "Every delay has an error bound" are unqualified, against groups B and C. One-way traffic with no source has no bound at all |
| [K86](fixed/K86.md) | The test of mixes ran only 20 on two cores |
| [K87](fixed/K87.md) | The mixes left out what is known to give wrong rows |
| [K88](fixed/K88.md) | The checker's excuses carried part of the gain |
| [K89](fixed/K89.md) | Excuses wider than their second truths |
| [K90](fixed/K90.md) | The simulation's check of reasons had no unit test |
| [K91](fixed/K91.md) | The checker owes no fate to many twins, or to packets near a blind or stepping tap |
| [K92](fixed/K92.md) | The named cases ran few seeds, and the emulator mis-hashed mix 3224767 |
| [K93](fixed/K93.md) | `served_late` let an outage's second trail by 1 s, and an `unavailable` with only a shard's number excused every path |
| [K94](fixed/K94.md) | the simulation lacked the events behind most finds |
| [K97](fixed/K97.md) | Tests skipped silently without root, namespaces, `/dev/net/tun` or the sample captures |
| [chance-gap](fixed/chance-gap.md) | a healthy sampled path's chance gap is suspect time |
| [false-unseen](fixed/false-unseen.md) | one unknown packet beside a hand-off's restart is called unseen |
| [fresh4-7](fixed/fresh4-7.md) | one real loss makes a thin proxied flow's neighbours false loss |
| [fresh5-1](fixed/fresh5-1.md) | after a restore, time was named as lost for lanes that had lost nothing |
| [fresh9-3](fixed/fresh9-3.md) | a proxied one-way flow on a quiet sampled lane has false loss |
| [fresh11-4](fixed/fresh11-4.md) | `apply` of today's file before `recover` hid all spooled loss |
| [fresh14-1](fixed/fresh14-1.md) | new folders that are first heard after `recover` give a former cluster's seconds new rows |
| [fresh14-4](fixed/fresh14-4.md) | a former cluster's hole is too short, or missing, on a lane whose probes all have new folders |
| [fresh15-1](fixed/fresh15-1.md) | a carrier's total was final and `met` while a tunnel's edge probe was late |
| [fresh15-2](fixed/fresh15-2.md) | after a failover, a Blue that is up for 5 s of each minute stays Red's |
| [fresh15-3](fixed/fresh15-3.md) | one outage of 30 minutes was up to 17 incidents, and 0.17 outage minutes |
| [lane-failover](fixed/lane-failover.md) | a whole lane that fails over into a public tunnel or NAT has false loss |
| [provisional-copies](fixed/provisional-copies.md) | provisional rows count a trailing tap's copies while the other probes are late |
| [record6-1](fixed/record6-1.md) | a dead sampled path with slow retries had 1 outage minute of 180 |
| [record6-2](fixed/record6-2.md) | a rolled-up minute whose deliveries all took a window's carrier was judged wrongly |
| [reference-reason](fixed/reference-reason.md) | a real loss at the reference load reads as `inconclusive` |
| [seed-88100113](fixed/seed-88100113.md) | after a restore, a backlog hid the lost reports behind it |
| [stale-founding](fixed/stale-founding.md) | a cluster that is founded anew on an older network file drops a newer site's spool |
| [steward-2](fixed/steward-2.md) | after a restore, probes that had missed a subnet's move gave false loss |
| [watch-coverage](fixed/watch-coverage.md) | a thin watch's coverage is too low where its path has hardly any samples |
| [K17](fixed/K17.md) | False loss when a tap leaks and only another lane shows it |
| [K18](fixed/K18.md) | False loss from a leaky tap on thin traffic |
| [K19](fixed/K19.md) | false loss where rewriting takes about 1% of a busy probe's lane |
| [K21](K21.md) | false loss when one host moves and no answer is sampled |
| [K25](K25.md) | A copy that trails by many seconds counts twice in ingress |
| [K34](K34.md) | In a file or stream, merged frames within 1,500 bytes, and UDP merged at the first tap, can read as loss |
| [K41](fixed/K41.md) | False loss beside a step, where a doubling tap steps back or a tap leaks |
| [K44](K44.md) | `analyze` places a site with one-way traffic by a guess of 20 ms, which may fall on its slower carrier |
| [K45](K45.md) | `analyze` keeps the wrong stamps of an encrypted capture that is under a second off, with a warning |
| [K61](fixed/K61.md) | A hub's hand-off warns that a subnet has moved for traffic that only passes through |
| [K100](K100.md) | A subnet moves, or a router takes a ping, and no answer gets back: false loss |
| [stream-passes-hole](fixed/stream-passes-hole.md) | a follower that was up to date was not told of a hole |
| [ipfix-counts](fixed/ipfix-counts.md) | an ordinary receiver got the wrong number of packets |
| [ipfix-transport](../ipfix-transport.md) | IPFIX's transport |
| [two-of-five](two-of-five.md) | Two collectors lost for good |
| [seed-97002091](fixed/seed-97002091.md) | drops were blamed for packets that other settings had hidden |
| [review-after-restart](review-after-restart.md) | lossy seconds waited 5 minutes after the collectors had restarted |
| [green-while-silent](fixed/green-while-silent.md) | a silent probe's path read 0%, and three more untruths of the console |

## No fix is possible

| Bug | What | Why |
|---|---|---|
| K31 | Drops that a capture's writer does not record read as loss: `tcpdump`, `dumpcap -b`, files through `editcap` or `mergecap`, streams that report only on exit | Drops that nobody records give the captures of K98. |
| K33 | False loss from scattered drops on a NIC in another namespace, or beneath an unbound tunnel | Drops that nobody records give the captures of K98. |
| K98 | A last tap misses arrivals, and what it missed on the way out was nothing, rewritten or lost: false loss | Two truths give the same captures: `src/emulator/check/second_truth_test.cpp`. |
| K99 | A first tap misses a packet that is then lost: it is in no row | Two truths give the same captures: `src/emulator/check/second_truth_test.cpp`. |
| K102 | A probe is further from the axis than it states, and a packet takes nearly the loss wait: false loss | Two truths give the same captures: `src/emulator/check/second_truth_test.cpp`. |
| K103 | A free clock moves just as the delay moves the other way, or two sites slew as one (180 of 400 such mixes): wrong bounds or seconds, and after a step false loss | Two truths give the same captures: `src/emulator/check/second_truth_test.cpp`. |
| K104 | A twin, copy or late heartbeat lands just when a lost packet was due, or every beat of a lone heartbeat outlasts the loss wait: loss is hidden | Two truths give the same captures: `src/emulator/check/second_truth_test.cpp`. |
| K105 | Most of a tap's traffic is equal runs of identical packets, or two carriers' probes also see each other's frames: several packets count as one and duplicates | Two truths give the same captures: `src/emulator/check/second_truth_test.cpp`. |
| [lanes-14](lanes-14.md) | On a lane of one-packet flows, a few strays the other way hide real loss | Two truths give the same input. Its entry names the test. |
| [rematch-4](rematch-4.md) | A flow that sends every packet twice, and loses one of each two, shows duplicates | Two truths give the same input. Its entry names the test. |
| [strays-seed](strays-seed.md) | two strays among short flows hide a loss, so `sojourn scenarios` exits 1 | Its entry gives the reason. |
| [K4](K4.md) | etcd was lost along with every copy of the newest blocks | Two truths give the same input. Its entry names the test. |
| [K12](K12.md) | A stream's frames arrive and are thrown away | Two truths give the same input. Its entry names the test. |
| [K13](K13.md) | a capture that is replayed after its time was closed adds nothing | Two truths give the same input. Its entry names the test. |
| [K24](K24.md) | A first tap misses a twin and nothing else | Two truths give the same input. Its entry names the test. |
| [K37](K37.md) | One standby with no steady frames makes all loss into its site unknown | Two truths give the same input. Its entry names the test. |
| [K81](K81.md) | 10 s, streams | Two truths give the same input. Its entry names the test. |
| [K84](K84.md) | A small probe's record takes far over 10 bytes to send | Two truths give the same input. Its entry names the test. |
| [K101](K101.md) | A source or declared clock is wrong by less than the path's delay, a declared minimum delay is false, or the kernel stamps over 20 µs late | Two truths give the same input. Its entry names the test. |
| [K106](K106.md) | A one-way tap that misses 20 ms reads as an outage | Two truths give the same input. Its entry names the test. |
| [K29](K29.md) | An untrue `tap_silent` behind IPsec, in 485 rows | Two truths give the same input. Its entry names the test. |

## No promise is broken

| Bug | What | Why |
|---|---|---|
| K15 | Going back to an earlier release can lose spooled reports | Going back to an earlier release is not promised. |
| K55 | Roll-ups of 0.3.0 over a rate change have an unreliable mean and may have null loss | Those releases did not store the weights, and the rows say so. |
| K59 | The console finds no burst under 0.3% of its row, as at a day a point | The limits are as documented. |
| K64 | If live traffic alone exceeds capacity, the backlog grows until an operator acts | No cluster is promised to carry more than its capacity. |
| K68 | Rows wait 6 hours for a dead probe unless it is retired, and late input beside forgotten gaps waits as long | Rows wait for a dead probe by design, until it is retired. |
| K69 | Collectors cannot be upgraded one at a time from 0.4.0: one upgraded alone never becomes ready | The changelog gives the upgrade step. |
| K73 | Members trust each other, so one lying collector or etcd member can alter all results | The trust between members is as documented. |
| K95 | Never run: the units under systemd; a hardware NIC, its stamps or PTP; a VLAN or bond driver; 1,500-byte packets between machines; a really destroyed machine or 250 sites on this release; a day of the full load; 6 hours of spool at full rate; backup over a long link | It lists what was never run, and no fault. |
| K96 | Incidents are scored on drawn rows by the rules' author, and were not viewed at 250 sites or over days | It lists what was never run, and no fault. |
| [crowded-rehearsal](crowded-rehearsal.md) | two cases of `rehearse` had rows over a minute late, which looked like a regression | Its entry gives the reason. |
| [drill-rows](drill-rows.md) | a drill that measured and wrote to the real backup folder keeps it | Its entry gives the reason. |
| [early-backup](early-backup.md) | `backup` succeeds while collectors still wait for their witnesses | Its entry gives the reason. |
| [fresh8-7](fresh8-7.md) | a carrier that died in its window is `inconclusive` while traffic stays on another | Its entry gives the reason. |
| [paper-6](paper-6.md) | A sampled watch whose delay drifts by more than its limit on variation is not `met` | Its entry gives the reason. |
| [reader-leads](reader-leads.md) | Leads about answers that break no promise | Its entry gives the reason. |
| [stalled-slow-reader](stalled-slow-reader.md) | a test of the listener failed by chance | Its entry gives the reason. |
| [K9](K9.md) | one folder is put back from under two seconds before its crash | Its entry gives the reason. |
| [K49](K49.md) | A healthy path that works in bursts is never `met` unless sampled 1 in 1 | Its entry gives the reason. |
| [K51](K51.md) | Two causes on one carrier and site at once are one incident | Its entry gives the reason. |
| [K52](K52.md) | A month's incidents or watch line cannot be had at the reference load | Its entry gives the reason. |
| [K58](K58.md) | Rankings by delay see a lossy path's spike up to 3 s late | Its entry gives the reason. |
| [K60](K60.md) | a follower may repeat a page, and evidence does not show that no row was left out | See its entry. |
| [K71](K71.md) | A removed probe keeps the hash secret, from which every epoch's keys derive, so it can still tell which packets are sampled | Its entry gives the reason. |
