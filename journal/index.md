# Design decisions

Each entry gives a problem, the options that were tried with their figures, and the choice. A later entry may replace an earlier one.
Single bugs have [their own index](bugs/index.md).

## Start here

- [The job, the target and the baseline](00-the-job.md)
- [Aligned slots, and logic that is handed its world](slots-and-interfaces.md)
- [Closing the wrong answers: before and after](closing-wrong-answers.md)
- [The wrong answers that are left](wrong-answers-left.md), and [those that the first pass left](wrong-answers-first-pass.md)
- [Fresh mixes after the speed work](fresh-mixes.md)
- [Yardsticks for the collectors, and where their time goes](yardsticks.md)
- [Where the time goes](where-time-goes.md)
- [What the last wrong answers cost in counted work](what-right-answers-cost.md)
- [Figures from before 0.4.0](earlier-figures.md)

## Capture and sampling

- [The packet path](packet-hash.md)
- [Selecting and digesting packets by their core](hashing-the-core.md)
- [What selecting by the core cost on real traffic](selecting-by-the-id.md)
- [Automatic rates](automatic-rates.md)
- [Capture by XDP](xdp-capture.md)
- [Several interfaces as one tap](several-interfaces.md)
- [Which interface counters mean a blind tap](interface-drops.md)
- [Frames that a tap cannot read](unreadable-frames.md)
- [Sealing a capture whose clock and writer cannot be trusted](sealing-live-streams.md)
- [What a probe says beyond its samples](evidence.md)
- [Ordinals](ordinals.md)
- [Undrawn packets](undrawn-packets.md)
- [What probes gained in memory and CPU after 0.6.0](probe-growth.md)
- [Capture, clocks, packaging and IPFIX against what is documented](outside-facts-capture.md)
- [Specimens](specimens.md)
- [Showing that a tap merges segments, when no frame says so](stream-tallies.md)

## From probe to collector

- [Record encoding](record-encoding.md)
- [The report link: telling a dead collector from a long way](report-link.md)
- [The budget: fixed shares, and what pacing costs](catch-up-budget.md)
- [Holding reports back](back-pressure.md)
- [The spool keeps what is owed, not what was lost](spool-ledger.md)
- [Probes made slow collectors slower](redialling.md)
- [The bench read reports at 1.34% of a link](report-peak.md)

## Matching

- [The join, and the matcher's speed](join.md)
- [One ledger for missing packets](ledger.md)
- [Judging in one pass: a plan](one-pass-judging.md)
- [Rules that leave plain records alone](cheaper-rules.md)
- [Which rules for twins and loss are needed](fewer-rules.md)
- [When to finalize](when-to-finalize.md)
- [The matcher counts what readers had to infer](counts-for-readers.md)
- [Causes that were not there, and traffic that was left out unnamed](invented-causes.md)
- [A path's classes](classes-of-a-path.md)
- [`analyze` reads its captures once](analyze-in-one-pass.md)
- [Captures in the wrong order, swapped or adrift](capture-sets.md)

## Loss, middleboxes and leaky taps

- [Trials of a last guard against false loss](last-guard.md)
- [Loss or rewriting](loss-or-rewriting.md)
- [Alibis: loss beside a middlebox](alibis.md)
- [Traces and cover](cover.md)
- [The loss rules in detail](loss-rules.md)
- [False loss at the edges of tunnels](tunnel-edges.md)
- [The tail of the cover rules](cover-tail.md)
- [Whose tunnel is it?](whose-tunnel.md)
- [Packets that an unlisted tunnel could have carried](unlisted-tunnels.md)
- [Untrue reasons on steps](untrue-reasons-on-steps.md)
- [Good clocks that are degraded](good-clocks-degraded.md)
- [Untrue reasons in outages](untrue-reasons-in-outages.md)
- [A loss needs a control](a-loss-needs-a-control.md)
- [A subnet that has moved, and a router that is pinged](hosts-elsewhere.md)
- [The last listed mixes with twins, strays and moved subnets](untrue-reasons.md)
- [Blaming a tap, and trusting one](caught-taps.md)
- [A tap vouches only while something could have shown it failing](vouching.md)
- [Telling every lane that a tap lacks packets](notices.md)
- [A blink, or one direction that stops](one-direction-stops.md)
- [Loss beside the lane's own tunnel](loss-beside-a-tunnel.md)

## Identical packets

- [Identical packets](identical-packets.md)
- [Counting copies by what left](copies.md)
- [One assignment problem, and copies of every kind](one-assignment.md)
- [Twins that a tap missed, and arrivals that fit by chance](missed-twins.md)
- [A doubtful copy is outside `sent`](repeats.md)
- [The last wrong counts of twins, and two hiding places in the checker](twins-tail.md)
- [Copies or resends: proof, or a repeat](copies-or-resends.md)

## Hubs, NAT and multicast

- [Each receiver's way](receivers-ways.md)
- [One search for a multicast packet's branch](own-branch.md)
- [List every way of a multicast packet, and count only what they share](possible-ways.md)
- [A group's packet is lost only if it was owed](owed-copies.md)
- [Legs: `wan` says whether, and the journey says where](legs.md)
- [Steps of unicast that the sightings leave in doubt](unicast-gates.md)
- [Legs at the cost of plain packets](legs-cost.md)
- [A path through a third site is no one carrier's](third-sites.md)
- [Pairing packets across a NAT](pairing-across-nat.md)
- [A NAT on the capturing host](nat-on-the-capturing-host.md)
- [Tracing quiet services](tracing-quiet-services.md)
- [Multicast: one report, many receivers](multicast.md)
- [Copies at hubs](copies-at-hubs.md)
- [Changing the hash of ICMP errors without blinding an upgrade](hashing-errors-by-level.md)
- [What the captures of a group's way still decide](unseen-hubs-and-silent-moves.md)
- [Wrong counts on the steps of a path with hubs](wrong-counts-at-hubs.md)

## Clocks

- [Bounding clock offsets](clock-bounds.md)
- [Clocks that slew](slews.md)
- [A source that was stated as surer than it is](doubtful-sources.md)
- [A source that its site contradicts](wrong-sources.md)
- [One collector's wrong clock](one-wrong-clock.md)
- [What the clocks cost](cheaper-clocks.md)
- [The clock rules in detail](clock-rules.md)
- [A source in dispute is trusted nowhere](disputed-sources.md)
- [A bound allows for the largest movement of a clock](largest-movement.md)

## The cluster: faults and recovery

- [Lanes to shards](lanes-to-shards.md)
- [Taking over from a collector](failover.md)
- [Going on after results are lost](recovery.md)
- [Reigns, sent marks and floors](reigns.md)
- [What a restore may judge again](floors-by-segment.md)
- [Closing the time around a replay](replays.md)
- [An etcd member with an empty disk](etcd-empty-disk.md)
- [Zones](zones.md)
- [Zones on real processes, and one quorum](zones-on-processes.md)
- [Showing a spent margin](margin.md)
- [Levels: upgrades with no stop](levels.md)
- [A folder states the highest level that its spool may hold](first-spool.md)
- [Upgrading a real 0.6.0 cluster](upgrade-from-0.6.md)
- [The first seconds after a blackout](after-a-blackout.md)
- [Keeping 10 s between far collectors, and after a power loss](links-between-collectors.md)
- [Outside facts: etcd, files, TLS and Asio](outside-facts-storage.md)
- [Which known ways to lose data or time have no fix](what-stays-lost.md)
- [Settled rows wait for etcd as sheets in a file](rows-that-wait-for-etcd.md)
- [Parts that are sick and not dead](sick-parts.md)
- [A second failure](a-second-failure.md)
- [Room for input](room-for-input.md)

## The cluster: load and cost

- [What runs on the collector's loop](collector-threads.md)
- [One scheduler, and thinning in overload](one-scheduler.md)
- [Overload must not feed itself](overload.md)
- [The first thinning is sized by the lag](first-thinning.md)
- [What a stall costs](stalls.md)
- [Seconds that starved](starved-seconds.md)
- [Where a record's time goes in 0.7.0](roofline-0.7.md)
- [0.7.0's remaining goals on an idle machine](idle-figures.md)
- [What a fault costs in judging](cost-of-faults.md)
- [The listings of open pages](listings-of-open-pages.md)
- [Scouts that are late](late-scouts.md)
- [Reviews are read by key, and expire](bounded-reviews.md)
- [Judging only the lanes that have traffic](active-lanes.md)
- [Fewer, fuller blocks](fuller-blocks.md)
- [Input in groups](input-in-groups.md)
- [Growing to 1,000 probes](growth.md)
- [One memory budget](memory-budget.md)
- [What a collector keeps in memory](collector-memory.md)
- [Memory while sites catch up](catch-up-memory.md)
- [The allocator](allocator.md)
- [Keeping huge pages whole](whole-huge-pages.md)
- [Disks that fill while sites catch up](filling-disks.md)
- [One queue of lane jobs](one-queue.md)
- [Two changes to the collectors, checked by a model that wrote neither](cluster-changes-checked.md)

## Storage and queries

- [Where saved input lives](slice-storage.md)
- [How a row is stored](result-rows.md)
- [An archive cut by height, not by time](archive-by-height.md)
- [Long sums: pools by height, shortcuts by time](long-sums.md)
- [Flows' minutes in half the bytes](dense-minutes.md)
- [Long queries that use every core and never stop](long-queries.md)
- [The matrix and the worst flows, on a live cluster](live-reads.md)
- [What a reader may be shown](final-for-every-reader.md)
- [The stream of final rows](final-stream.md)

## Reports and what operators see

- [Right rows, wrong verdicts](figures.md)
- [Each second records whether its packets got through](second-states.md)
- [A maintenance window takes a path whole, not at all, or in doubt](windows-in-doubt.md)
- [Finding incidents](incidents.md)
- [Incidents that say what they lack](incidents-that-say-what-they-lack.md)
- [Proving a report after the network file has changed](former-files.md)
- [Counting each packet once in Prometheus](metrics-once.md)
- [IPFIX's transport](ipfix-transport.md)
- [A console that says only what is true](truthful-console.md)
- [Large files, careless readers and unwelcome probes](guards.md)
- [One place decides whether a figure covers its period](figures-and-coverage.md)
- [The collector says what a figure covers](coverage.md)
- [Final figures that stay](final-figures-that-stay.md)
- [Suggesting lines for the network file](suggest.md)

## Testing

- [An emulator whose truth is a function of the seed](emulator.md)
- [The seeded simulation](simulation.md)
- [Judging from outside, with a second generator](second-generator.md)
- [How much of the gain is the checker's](checker-changes.md)
- [Were the checkers eased too far?](eased-checkers.md)
- [A second model checks the restated tests](restated-tests.md)
- [Faults on separate machines](separate-machines.md)
- [The promises under faults](promises-under-faults.md)
- [Faults that other tools' operators reported](operators-faults.md)
- [Using it from the interface alone](using-it-blind.md)
- [Where the documents promised less than the brief, or disagreed](documents.md)
- [The build and CI: compile neighbours together, and overlap what waits](build-time.md)
- [The wrong mixes of a fresh sweep](wrong-mixes-of-a-fresh-sweep.md)
- [Plain names, and finds by subject](plain-names.md)
- [Two slow finds, two mixes and a seed](four-late-failures.md)
- [Proving that two builds give equal rows](equal-rows.md)
- [Recorded reports](recorded-reports.md)
