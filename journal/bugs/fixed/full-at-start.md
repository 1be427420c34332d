# full-at-start: a lone collector that started on a full disk lacked some final rows until its next start

State: fixed.

The simulation found it, in `mixed` seed 83101023: a power loss, and then a full disk. Answers named the lack.

**Cause.** The power loss left a hole in a page, which the log of staged blocks could fill. That was tried only at the start, and after a copy from another collector.

**Fix.** Upkeep tries again while a staged block lies in a hole.

**Test.** `Faults.AStagedBlockFillsAHoleOnceTheDiskHasRoom`.
