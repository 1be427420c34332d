# paused-start: a probe with no source that was held up at its start put packets in the wrong second

State: fixed.

A model tester saw it once, on saturated cores: restarted probes put packets in the neighbouring second, and then named a `clock_step`. That run did not repeat. Unit tests showed two ways to
get it, and the run's logs do not tell which it was.

**Cause.** A stream's tie to the machine's clock was settled after 0.6 s with no gain. Time in which the probe did not run counted too. So a probe that was held up while it read its first backlog took old
frames for prompt ones. In the test they were placed 1.5 s late, beyond their stated error.

**Fix.** A wait between two reads counts for 100 ms at most while the tie is settling. A starved probe seals later, by 10 s at most, as before.

**Left.** The other way is a writer that is late by the same amount from its first frame. At 800 ms for 3 s, frames were placed 805 ms late with a stated error of 51 ms, and 250 ms were `clock_step`. Until it catches up,
the probe reads just what it would from a prompt writer with a slow clock. docs/clocks.md says so. A clock source avoids it.

**Test.** `Stream.AProbeThatIsPausedAsItReadsItsFirstBacklogPlacesItRightly`.

**B54, the late writer.** Both truths give the same reports, so the error must cover both. The stamps show by how much: a writer with a right clock is as late as they lie behind the collectors' time.

| Option | Outcome |
|---|---|
| Call every such stream's axis assumed | Not built. An outage would turn `clock_uncertain` after 6 s at every probe with no source. |
| **Add a lag of up to 2 s to the stated error** | Kept. The writer that is 800 ms late is within its error. Such a probe's rows turn final as much later. |
| Call the axis assumed for a lag of 2 to 60 s | Built in the first fix, and removed. Clocks that were only slow hid a plain loss in seeds 628 and 673 of the simulation. |
| **Doubt a lane on which packets arrive and none in time, if a probe has no source** | Kept. That rule was there for probes that had just started. |

**Limit.** A writer that is late by over 2 s, or beside a clock that is ahead, still has its rows in the wrong seconds. If a one-way feed begins later than the capture, its first seconds read as lost, until the first late packets come.
`TwoTimes.*` builds both truths, and `NoSource.*` the rule.
