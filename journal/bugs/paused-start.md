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

**What is left is a limit.** `TwoTimes.AWriterThatIsLateFromItsFirstFrameLooksLikeASlowClock` builds both truths, and their reports are equal.
