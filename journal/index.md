# Index of bugs

K numbers were known at 0.5.0, and model testers found the rest. A fixed bug's entry names its test, and any narrower case that is left.

## Open

The tests are in `tests/known`. 55 of these 105 have none yet. K86 to K97 are weaknesses of the checks.

| Bug | What | Test |
|---|---|---|
| [alerts-2](alerts-2.md) | over 50 sites, alerts ignore an `[[sla]]` that names only `dst_site` | `alerts-2.py` |
| [clients-9](clients-9.md) | a probe never reaches a collector whose name's first address drops packets | `clients-9.py` |
| [clients-13](clients-13.md) | a read of the clock source that hangs is shown nowhere, and no later source is ever read | `clients-13.py` |
| [clients-16](clients-16.md) | on a 10 Mb/s link, the backlog of a 30 s cut takes over 3 minutes, where `plan` says 31 s | `clients-16.py` |
| [console-3](console-3.md) | a held link changes |  |
| [console-4](console-4.md) | untrue reasons |  |
| [console-5](console-5.md) | at 7 days or more, a path's headlines vanish or name the wrong stage |  |
| [console-6](console-6.md) | tracks that do not exist |  |
| [console-7](console-7.md) | an incident's "Flows hit" loses the carrier and the site |  |
| [console-8](console-8.md) | Hold drops the newest incidents |  |
| [console-10](console-10.md) | smaller faults |  |
| [core-5](core-5.md) | A probe that sheds sampling needs 97 s for the backlog of a 30 s outage | `clients-16.py` |
| [core-6](core-6.md) | A disk that was put back forked the chains, and packets counted twice |  |
| [field-4](field-4.md) | Coarse stamps in a pcap file put variation far outside its bound | `field-4.py` |
| [field-5](field-5.md) | Checksum offload at the sender hides the loss of a flow with constant first bytes | `test_field_5_unfinished_checksums_hide_no_loss` |
| [field-6](field-6.md) | A few frames with wrong stamps are timed, a second outside the bound | `test_field_6_a_frame_stamped_far_from_its_neighbours_is_not_timed` |
| [history-5](history-5.md) | a machine whose disk is put back has an etcd member that panics at every start | `history-5.py` |
| [operator-16](operator-16.md) | An etcd member from before a rebuild is let in, with other contents than the rest | `operator-16.py` |
| [probes-10](probes-10.md) | On thin links, resends take reports to 2.5% of the link | `probes-10.py` |
| [rows-5](rows-5.md) | Fragments inside a fragmented tunnel: WAN loss is reported as delivered, and then as lost in `ingress` | `test_rows_5_fragments_within_a_fragmented_tunnel_are_lost_where_they_vanish` |
| [settings-8](settings-8.md) | the expiry warning clears while the expiring certificate is still in use | `settings-8.py` |
| [tools-1](tools-1.md) | A backup that reaches only a stale collector takes the folder back to an older network file |  |
| [tools-2](tools-2.md) | `backup --reread` destroys 255 good blocks for one flipped bit |  |
| [tools-5](tools-5.md) | `plan` passes a thin link on which the probe sheds at half the planned load | `tools-5.py` |
| [tools-6](tools-6.md) | One late backup marks all the older seconds in the folder as expired, though it holds them |  |
| [tools-7](tools-7.md) | A drill's copy is accepted into the real backup folder, and no real backup works again | `tools-7.py` |
| [tools-10](tools-10.md) | The runbook's `restore` fails on a machine that has just had the package installed |  |
| [tools-12](tools-12.md) | One unreadable sector that holds a whole small file stops the restore of everything | `tools-12.py` |
| [tools-13](tools-13.md) | `doctor` passes a bundle that every collector refuses | `tools-13.py` |
| [tools-14](tools-14.md) | A lost disk cannot be brought back into a cluster that was restored at other addresses |  |
| [tools-15](tools-15.md) | After a restore with one damaged roll-up, no backup ever finishes again | `tools-15.py` |
| [trailing-copies](trailing-copies.md) | Late copies with an unchanged hop limit, on thin lanes or beside another fault | `mixes/trailing-copies-*` |
| [K4](K4.md) | etcd was lost along with every copy of the newest blocks |  |
| [K6](K6.md) | `recover` may pick the loser of two blocks |  |
| [K8](K8.md) | `recover` closed more seconds than it had to |  |
| [K12](K12.md) | A stream's frames arrive and are thrown away | `test_k12_a_writers_first_long_stall_loses_no_frame` |
| [K13](K13.md) | a capture that is replayed after its time was closed adds nothing |  |
| [K16](K16.md) | 34 of 30,000 fresh mixes have a wrong row | `mixes/k16-*` |
| [K17](K17.md) | False loss when a tap leaks and only another lane shows it | `mixes/k17-*` |
| [K18](K18.md) | False loss from a leaky tap on thin traffic |  |
| [K19](K19.md) | false loss where rewriting takes about 1% of a busy probe's lane |  |
| [K21](K21.md) | false loss when one host moves and no answer is sampled | `test_k21_one_host_that_moves_away_is_not_loss` |
| [K22](K22.md) | A packet that takes 1.978 s beside its lost twin is reported lost | `mixes/k22-*` |
| [K23](K23.md) | False duplicates among twins behind IPsec, after silent taps | `mixes/k23-*` |
| [K24](K24.md) | A first tap misses a twin and nothing else | `test_k24_a_twin_that_the_first_tap_missed_is_no_duplicate` |
| [K25](K25.md) | A copy that trails by many seconds counts twice in ingress | `test_k25_a_copy_that_trails_by_20_s_counts_once` |
| [K26](K26.md) | Copies count in sent as unknown packets | `mixes/k26-*` |
| [K27](K27.md) | Two carriers with a second fault in a tap or clock gave 1 to 6 wrong mixes in each fresh 2,000, and "more such pairs of faults probably remain" |  |
| [K29](K29.md) | An untrue `tap_silent` behind IPsec, in 485 rows | `mixes/k29-*` |
| [K30](K30.md) | real loss is hidden as unknown | `mixes/k30-*` |
| [K32](K32.md) | An idle or sparse stream whose writer first stalls beyond the loss wait as a packet passes gives false loss | `test_k32_an_idle_streams_first_stall_makes_no_loss` |
| [K34](K34.md) | In a file or stream, merged frames within 1,500 bytes, and UDP merged at the first tap, can read as loss | `test_k34_segments_that_the_far_tap_sees_merged_are_not_lost` |
| [K35](K35.md) | A bursty tap can be blind for about a second unnoticed, which reads as loss unless a later stage catches it | `test_k35_a_bursty_tap_that_is_blind_for_a_second_makes_no_loss` |
| [K36](K36.md) | A thin unknown tunnel among much off-lane UDP can be missed, so the tap vouches for frames that it cannot read | `test_k36_a_thin_unknown_tunnel_among_much_other_udp_makes_no_loss` |
| [K37](K37.md) | One standby with no steady frames makes all loss into its site unknown | `test_k37_an_idle_standby_hides_no_loss` |
| [K38](K38.md) | `analyze` with no network file leaves out a flow that was wholly lost, and takes one-way traffic to run from `a` to `b` if clocks are over 1 s apart | `test_k38_two_bare_captures_show_a_flow_that_was_wholly_lost` |
| [K39](K39.md) | Of K16's mixes, 4 have a delay outside its bound, and 4 flag good clocks as degraded | `mixes/k39-*` |
| [K40](K40.md) | In a file or stream, a free clock that steps where few packets are sampled gives wrong seconds or counts |  |
| [K41](K41.md) | False loss beside a step, where a doubling tap steps back or a tap leaks |  |
| [K42](K42.md) | Slews still break bounds slightly |  |
| [K43](K43.md) | A probe with no source that hears only a wrong collector clock follows it and can show false loss |  |
| [K44](K44.md) | `analyze` places a site with one-way traffic by a guess of 20 ms, which may fall on its slower carrier |  |
| [K45](K45.md) | `analyze` keeps the wrong stamps of an encrypted capture that is under a second off, with a warning |  |
| [K46](K46.md) | A leap-smearing source is not detected |  |
| [K47](K47.md) | One variation beyond its bound, at a probe placed 3 s off among identical packets, could not be replayed or explained |  |
| [K48](K48.md) | an outage that loses no sample can be `met` |  |
| [K49](K49.md) | A healthy path that works in bursts is never `met` unless sampled 1 in 1, since its pauses are suspect time | `test_k49_a_healthy_path_that_works_in_bursts_is_met` |
| [K50](K50.md) | Incidents are missed |  |
| [K51](K51.md) | Two causes on one carrier and site at once are one incident |  |
| [K52](K52.md) | A month's incidents (about 3 minutes) or a month's watch line (hours) cannot be had at the reference load |  |
| [K53](K53.md) | a provisional second that is named in `unavailable` can go back |  |
| [K54](K54.md) | `wan` rows omit tunnelled traffic |  |
| [K56](K56.md) | Metrics miss what a collector counted between its last scrape and a crash, and plain `increase()` misses a new series |  |
| [K57](K57.md) | With over three collectors the status of other shards can be 250 ms old, so it may call a replay finished too early |  |
| [K58](K58.md) | Rankings by delay see a lossy path's spike up to 3 s late |  |
| [K61](K61.md) | A hub's hand-off warns that a subnet has moved for traffic that only passes through | `test_k61_a_hub_does_not_call_transit_a_moved_subnet` |
| [K62](K62.md) | A flow whose first 72 bytes never change is sampled wholly or not at all | `test_k62_a_flow_whose_packets_begin_alike_is_sampled_like_any` |
| [K63](K63.md) | Once a backlog fills two thirds of a disk, only late input is taken and live seconds stall | `test_k75_to_k82_…`, only with `REHEARSE=1` |
| [K66](K66.md) | Behind readers who never read, a large ranking or a new stream of flows waits 3 s for every 48 MiB, and may time out |  |
| [K67](K67.md) | A request to etcd has 1 s in all, so a large network file needs a link of over 11 Mb/s |  |
| [K70](K70.md) | etcd does not read `keys.txt`, so a replaced collector or etcd key still opens etcd, where heads can be rewritten |  |
| [K71](K71.md) | A removed probe keeps the hash secret, from which every epoch's keys derive, so it can still tell which packets are sampled |  |
| [K72](K72.md) | Empty etcd members' roll call is not authenticated |  |
| [K74](K74.md) | "Only an administrator can give orders" and "no payload leaves a probe" have no test |  |
| [K75](K75.md) | 10 s, case `blackout` | `test_k75_to_k82_…`, only with `REHEARSE=1` |
| [K76](K76.md) | 10 s, case `overload` | `test_k75_to_k82_…`, only with `REHEARSE=1` |
| [K77](K77.md) | 10 s, case `ten-sites`, the brief's own 30 s outage | `test_k75_to_k82_…`, only with `REHEARSE=1` |
| [K78](K78.md) | 10 s, case `second-fault` | `test_k75_to_k82_…`, only with `REHEARSE=1` |
| [K79](K79.md) | 10 s, case `no-etcd` | `test_k75_to_k82_…`, only with `REHEARSE=1` |
| [K80](K80.md) | 10 s, unexplained | `test_k75_to_k82_…`, only with `REHEARSE=1` |
| [K81](K81.md) | 10 s, streams | `test_k81_a_tap_with_no_first_frame_holds_no_row_for_10_s` |
| [K82](K82.md) | Memory | `test_k75_to_k82_…`, only with `REHEARSE=1` |
| [K83](K83.md) | 1% of the link | `probes-10.py`, in part |
| [K86](K86.md) | `test_mixes.py` is an expected failure for mixes 207, 277 and 279. It runs 10 mixes a core, so only the first 20 on two cores |  |
| [K87](K87.md) | The mixes leave out what is known to give wrong rows |  |
| [K88](K88.md) | The checker's excuses carry part of the gain |  |
| [K89](K89.md) | Excuses wider than their second truths, left "because the product fails without": a leak with no telltale within 1 s (mix 3102209 is wrong at 2 s; 3102909 has 7 |  |
| [K90](K90.md) | The simulation's check of reasons trusts the errors that probes state, with no unit test |  |
| [K91](K91.md) | The checker owes no fate to twins, or to packets near a blind or stepping tap, and each stray excuses a loss |  |
| [K92](K92.md) | The named cases ran 5 seeds for 0.5.0, where 0.4.0 ran 20. `leaky-mirror`'s failing seeds are 27 and 33. The emulator mis-hashes mix 3224767, and has no real TC |  |
| [K93](K93.md) | `served_late` lets an outage's second trail by 1 s, and an `unavailable` with only a shard's number excuses every path |  |
| [K94](K94.md) | The simulation times only calm seconds in `mixed`, and keeps collectors' clocks within 20 ms there if probes have no source |  |
| [K97](K97.md) | Tests skip silently without root, namespaces, `/dev/net/tun` or the sample captures |  |
| [K101](K101.md) | A source or declared clock is wrong by less than the path's delay, a declared minimum delay is false, or the kernel stamps over 20 µs late |  |
| [K106](K106.md) | A one-way tap that misses 20 ms reads as an outage |  |

## Fixed

| Bug | What |
|---|---|
| [alerts-1](alerts-1.md) | A dead probe cleared a true loss alert, and raised a false one |
| [alerts-3](alerts-3.md) | A blip of a tap silenced `SojournPathUnknown` |
| [alerts-4](alerts-4.md) | A distrusted source that was then lost was believed again |
| [alerts-5](alerts-5.md) | Unknown packets cleared `SojournPathLoss` while the loss went on |
| [alerts-6](alerts-6.md) | A source that jumped behind one loose reading was not distrusted |
| [alerts-7](alerts-7.md) | A new, good clock source was distrusted for a minute |
| [alerts-8](alerts-8.md) | The status said that a clock stepped where only queues moved |
| [clients-1](clients-1.md) | A gap in one of two mirror sessions read as loss |
| [clients-2](clients-2.md) | A mirror's own dropped fragments read as loss |
| [clients-3](clients-3.md) | `order=loss` ranked by lost samples |
| [clients-4](clients-4.md) | a carrier's total counted unseen packets again for each watch |
| [clients-5](clients-5.md) | `verify` called a sound chain broken |
| [clients-6](clients-6.md) | the stream passed over expired rows without a word |
| [clients-7](clients-7.md) | `--follow` stayed on a collector that was cut off |
| [clients-8](clients-8.md) | Packets to the probe's own host vouched for a dead mirror |
| [clients-10](clients-10.md) | Someone else's mirror across the WAN gave false loss and hid real loss |
| [clients-11](clients-11.md) | Two collectors' disks failed, nothing turned final, and no alert fired |
| [clients-12](clients-12.md) | A probe with no place on the axis kept one minute of unsaved batches, not ten |
| [clients-14](clients-14.md) | A large pcapng file was thrown away, as the probe said hello too late |
| [clients-15](clients-15.md) | Gaps in a numbered GRE mirror were ignored if its lanes were one-way |
| [console-1](console-1.md) | Separate bursts became one long, mild incident |
| [console-2](console-2.md) | A green figure where the loss was not known |
| [console-9](console-9.md) | a one-path report quoted another path's figure |
| [core-1](core-1.md) | A read error that passed in seconds deleted stored minutes |
| [core-2](core-2.md) | An outage of etcd made the collectors expire young results |
| [core-3](core-3.md) | the stream passed over expired rows without a word |
| [core-4](core-4.md) | one hung disk made healthy collectors answer without their rows |
| [core-7](core-7.md) | One failed sync of a page lost rows that the log still had |
| [core-8](core-8.md) | With default retention, results filled a small disk |
| [core-9](core-9.md) | a long outage of one probe, or of etcd, hung the cluster for good |
| [core-10](core-10.md) | A passing read error destroyed stored seconds if part of their file still read |
| [doubled-tap-and-repeated-acks](doubled-tap-and-repeated-acks.md) | A twin was folded into its sibling's copy, and timed from it |
| [doubled-tap-counts-twice](doubled-tap-counts-twice.md) | A tap whose copies trail by up to 3 ms counted a heartbeat twice |
| [evidence-any-site](evidence-any-site.md) | the evidence route took a site that never existed |
| [field-1](field-1.md) | A tap that sees only connections' first packets read as an outage |
| [field-2](field-2.md) | A file stamped by two clocks read as 100% loss |
| [field-3](field-3.md) | `analyze A B` left out QUIC hosts |
| [filtered-mirror](filtered-mirror.md) | A port filter that kept only the first fragments of a mirror's wrapping gave false loss |
| [firewall-shifts-sequences](firewall-shifts-sequences.md) | a SYN that matched cleared its rewritten flow |
| [history-1](history-1.md) | a path with both ends late passed for no traffic |
| [history-2](history-2.md) | recent seconds were left out around a collector's fault |
| [history-3](history-3.md) | a late or blind hand-off was called a tunnel |
| [history-4](history-4.md) | time with both sites' probes off passed for no traffic |
| [history-6](history-6.md) | Metrics counted packets twice when a collector briefly lost etcd |
| [history-7](history-7.md) | the end of a stream closed time that the next run had spooled |
| [late-copy-counted](late-copy-counted.md) | Late copies counted as sent in ingress |
| [late-copy-timed](late-copy-timed.md) | A late copy was timed in place of its packet |
| [lost-ping](lost-ping.md) | a lost echo reply was unknown |
| [one-to-one-nat](one-to-one-nat.md) | a 1:1 NAT between edge and hand-off read as loss |
| [operator-1](operator-1.md) | Two empty collectors founded a rival cluster |
| [operator-2](operator-2.md) | A disk from before a restore brought back its network file |
| [operator-3](operator-3.md) | A site that was added after the backup vanished unnamed |
| [operator-4](operator-4.md) | A disk that turned up was partly deleted before it was copied |
| [operator-5](operator-5.md) | A late backup deleted rows that it already held |
| [operator-6](operator-6.md) | A second restore from one backup reused heights |
| [operator-7](operator-7.md) | `up` failed after it was interrupted while it rebuilt etcd |
| [operator-8](operator-8.md) | One flipped bit in the manifest made a backup useless |
| [operator-9](operator-9.md) | collectors on bare mount points acknowledged batches |
| [operator-10](operator-10.md) | a retirement outlived the probe's return |
| [operator-11](operator-11.md) | The old machine of a moved collector knocked the real one out |
| [operator-12](operator-12.md) | A first backup or a restore that had failed could not be repeated |
| [operator-13](operator-13.md) | a restore turned spooled time into false loss |
| [operator-14](operator-14.md) | `up` never started again after `remove-collector` |
| [operator-15](operator-15.md) | probes never learned a collector's new address |
| [probes-1](probes-1.md) | no restart applied a changed clock |
| [probes-2](probes-2.md) | A mirror that flapped gave false loss |
| [probes-3](probes-3.md) | Two unreadable spool files blocked the backlog for ever |
| [probes-4](probes-4.md) | A second of read errors turned spooled batches into `spool_lost` |
| [probes-5](probes-5.md) | a replay under a live probe's name threw away its backlogs |
| [probes-6](probes-6.md) | A small step of a stream's clock put delays outside their bound |
| [probes-7](probes-7.md) | a second copy of a probe voided the first one's gaps |
| [probes-8](probes-8.md) | A tap with one leg down read as 100% loss after a restart, or when the leg vanished |
| [probes-9](probes-9.md) | probes never learned a collector's new address |
| [probes-11](probes-11.md) | An unreadable newest spool file stopped the probe from starting |
| [probes-12](probes-12.md) | A flipped bit in a gzip capture was reported as healthy capture |
| [probes-13](probes-13.md) | A source 37 s off gave 100% loss beside another source |
| [probes-14](probes-14.md) | One far-future stamp in a file failed the replay |
| [probes-15](probes-15.md) | Equal short snap lengths could hide all loss |
| [probes-16](probes-16.md) | `/healthz` was 200 while the spool's disk hung |
| [probes-17](probes-17.md) | A clock that leapt ahead made the cap delete reports a minute old |
| [probes-18](probes-18.md) | a resumed replay lost the rest of its file |
| [readers-1](readers-1.md) | IPFIX over TCP skipped pages when its receiver restarted |
| [readers-2](readers-2.md) | a maintenance window counted as downtime |
| [readers-3](readers-3.md) | a path cut while its sending probe was off was `met` |
| [readers-4](readers-4.md) | `verify --evidence` passed a sum whose period was edited |
| [readers-5](readers-5.md) | a carrier's window missed paths that leave on it |
| [readers-6](readers-6.md) | a renamed site's report took other sites' outages |
| [readers-7](readers-7.md) | one old window widened the recent ones |
| [readers-8](readers-8.md) | `--limit` with a cursor file never moved on |
| [readers-9](readers-9.md) | a carrier's report left out a path that is wholly in a tunnel |
| [readers-10](readers-10.md) | An incident that began late in a period was missing from its list |
| [rows-1](rows-1.md) | A second sighting over 1 ms later gave false loss, double counts and wrong delays |
| [rows-2](rows-2.md) | A routing loop past the first tap read as loss, once for each lap |
| [rows-3](rows-3.md) | internet traffic at a site hid a WAN outage, and named a NAT |
| [rows-4](rows-4.md) | one VPN user made a cut-off subnet unknown |
| [rows-6](rows-6.md) | Torn datagrams were delivered in `wan` above 256 orphans a second |
| [rows-7](rows-7.md) | A firewall's resets got a healthy tap blamed, and hid other loss |
| [rows-8](rows-8.md) | A heartbeat in a priority class was unknown, or timed against the wrong beat |
| [rows-9](rows-9.md) | a public NAT or IPsec on some of a host's flows read as loss |
| [rows-10](rows-10.md) | A tunnel or load balancer hid all of a carrier's loss, and a healthy tap was blamed |
| [rows-11](rows-11.md) | loss from congestion by downloads was hidden |
| [rows-12](rows-12.md) | rewriting of some packets within flows read as loss |
| [seed-32001498](seed-32001498.md) | a second kept waiting for an acknowledged batch |
| [settings-1](settings-1.md) | a renamed site's rows vanished 64 versions later |
| [settings-2](settings-2.md) | a longer loss wait stranded seconds |
| [settings-3](settings-3.md) | no restart applied a changed clock |
| [settings-4](settings-4.md) | an outage had no rows if a site was renamed while a probe was cut off |
| [settings-5](settings-5.md) | faulty renewal files shut everyone out of etcd |
| [settings-6](settings-6.md) | sums that span a site's first or last second stayed provisional |
| [settings-7](settings-7.md) | The documented way to shut out a removed probe's key did nothing |
| [settings-9](settings-9.md) | a removed probe was retired while it sent its backlog |
| [settings-10](settings-10.md) | on a thin link a new network file came minutes late |
| [storage-1](storage-1.md) | a longer loss wait stranded seconds whose input was deleted |
| [storage-2](storage-2.md) | One unreadable sector in a staged log kept a collector from starting |
| [storage-3](storage-3.md) | one backlog took the room that the other needed |
| [storage-4](storage-4.md) | a passing read error disowned input for good |
| [storage-5](storage-5.md) | A disk that was full for seconds expired young results, and the expiry spread |
| [storage-6](storage-6.md) | renaming a site while a probe was away stranded seconds |
| [storage-7](storage-7.md) | With short flows, results outgrew the cap until the disk was full |
| [tag-left-in-cooked-frame](tag-left-in-cooked-frame.md) | A VLAN tag left in a cooked frame read as 100% loss |
| [tools-3](tools-3.md) | A probe that got a new authority before the collectors exited, and spooled nothing |
| [tools-4](tools-4.md) | `up` on a restored folder ignored the file that it was given |
| [tools-8](tools-8.md) | After a restore, rows vanished unnamed if `recover` heard only a probe that had been away |
| [tools-9](tools-9.md) | An empty `keys.txt` let a replaced key in again |
| [tools-11](tools-11.md) | `recover` did not see that it followed a restore |
| [tools-16](tools-16.md) | One flipped bit in a backup's record of expiry cost a shard's roll-ups |
| [tunnel-beside-plain-site](tunnel-beside-plain-site.md) | One peer's tunnel hid another peer's loss |
| [K1](K1.md) | Reports with no place on the axis were lost when their placing failed to save |
| [K2](K2.md) | a lone collector kept waiting for a batch that it had acknowledged |
| [K3](K3.md) | a retired probe was not heard for 7 s after the collectors were back |
| [K5](K5.md) | `recover` adopted a block that only one disk held |
| [K7](K7.md) | A confirmed order was forgotten if etcd and all power went just after it |
| [K10](K10.md) | bytes whose sync failed in a killed process passed for durable |
| [K11](K11.md) | clocks that were ahead from the start closed time that was yet to come |
| [K14](K14.md) | late input was dropped after 64 versions of the network file |
| [K20](K20.md) | false loss for a quiet host behind a public NAT, whose server is public too |
| [K28](K28.md) | A healthy tap was named after a change of the network file |
| [K65](K65.md) | a probe that was long out of reach passed for a replay |
| [K85](K85.md) | README's "Lost means lost" and "Every delay has an error bound" are unqualified, against groups B and C. One-way traffic with no source has no bound at all |

## No fix is possible

| Bug | What | Why |
|---|---|---|
| K9 | Two of a shard's disks are lost before the first has caught up, or in a cluster of two one is damaged and the other lost: acknowledged input and final rows are gone | Every copy is gone, or a disk lies about a sync. |
| K31 | Drops that a capture's writer does not record read as loss: `tcpdump`, `dumpcap -b`, files through `editcap` or `mergecap`, streams that report only on exit | Drops that nobody records give the captures of K98. |
| K33 | False loss from scattered drops on a NIC in another namespace, or beneath an unbound tunnel | Drops that nobody records give the captures of K98. |
| K98 | A last tap misses arrivals, and what it missed on the way out was nothing, rewritten or lost: false loss | Two truths give the same captures: `src/emulator/check/second_truth_test.cpp`. |
| K99 | A first tap misses a packet that is then lost: it is in no row | Two truths give the same captures: `src/emulator/check/second_truth_test.cpp`. |
| K100 | A subnet moves, or a router takes a ping, and no answer gets back: false loss | Two truths give the same captures: `src/emulator/check/second_truth_test.cpp`. |
| K102 | A probe is further from the axis than it states, and a packet takes nearly the loss wait: false loss | Two truths give the same captures: `src/emulator/check/second_truth_test.cpp`. |
| K103 | A free clock moves just as the delay moves the other way, or two sites slew as one (180 of 400 such mixes): wrong bounds or seconds, and after a step false loss | Two truths give the same captures: `src/emulator/check/second_truth_test.cpp`. |
| K104 | A twin, copy or late heartbeat lands just when a lost packet was due, or every beat of a lone heartbeat outlasts the loss wait: loss is hidden | Two truths give the same captures: `src/emulator/check/second_truth_test.cpp`. |
| K105 | Most of a tap's traffic is equal runs of identical packets, or two carriers' probes also see each other's frames: several packets count as one and duplicates | Two truths give the same captures: `src/emulator/check/second_truth_test.cpp`. |

## No promise is broken

| Bug | What | Why |
|---|---|---|
| K15 | Going back to an earlier release can lose spooled reports | Going back to an earlier release is not promised. |
| K55 | Roll-ups of 0.3.0 over a rate change have an unreliable mean and may have null loss | Those releases did not store the weights, and the rows say so. |
| K59 | The console finds no burst under 0.3% of its row, as at a day a point | The limits are as documented. |
| [K60](K60.md) | a follower may repeat a page, and evidence does not show that no row was left out | See its entry. |
| K64 | If live traffic alone exceeds capacity, the backlog grows until an operator acts | No cluster is promised to carry more than its capacity. |
| K68 | Rows wait 6 hours for a dead probe unless it is retired, and late input beside forgotten gaps waits as long | Rows wait for a dead probe by design, until it is retired. |
| K69 | Collectors cannot be upgraded one at a time from 0.4.0: one upgraded alone never becomes ready | The changelog gives the upgrade step. |
| K73 | Members trust each other, so one lying collector or etcd member can alter all results | The trust between members is as documented. |
| K84 | README's "under 10 bytes" a record does not hold for small probes, whose witnesses add up to 37 KB/s | The figure is for the reference load, as the README now says. |
| K95 | Never run: the units under systemd; a hardware NIC, its stamps or PTP; a VLAN or bond driver; 1,500-byte packets between machines; a really destroyed machine or 250 sites on this release; a day of the full load; 6 hours of spool at full rate; backup over a long link | It lists what was never run, and no fault. |
| K96 | Incidents are scored on drawn rows by the rules' author, and were not viewed at 250 sites or over days | It lists what was never run, and no fault. |
