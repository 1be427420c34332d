# probes-6: A small step of a stream's clock put delays outside their bound

State: fixed.

Found by a model tester. A step of 5 ms, with a truthful source, gave three seconds of delays 5 ms wrong with bounds of 0.15 ms.

**Cause.** Frames cannot show so small a step. Batches were sealed with the old anchor until the next reading, and the epoch stayed, so the solver carried old anchors on.

**Fix.** A stream with a source seals only up to the source's last answer, and asks it four times a second. A jump makes the time since the last good reading untimed, and begins a new epoch.

**Cost.** Such a stream's batches are sealed up to 0.3 s later.

**Test.** `Steps.OneTooSmallForAStreamsFramesToShowCarriesNoAnchorAcross`.
