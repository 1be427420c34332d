# cooper-3: `recover` throws away all that was spooled while a surviving collector refused it

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** lost data: the whole outage, at every site.
- **Promise:** P147, P4, P19, P287, and runbook.md#results-are-lost: "The hole ends at about the last report that was lost". It takes the loss of two of three machines, and then a restore or one dead probe.
- **Shows:** the third collector stays up, as the runbook asks, and refuses each report. After "Two collectors are lost for good", 0 of 15 spooled seconds between two healthy sites are measured.
  They are named as lost, and their batches are deleted. So it is after a restore (`--restore`). If the probes cannot reach the survivor, all 15 are measured.
- **Cause:** `Outbox::mark_as_sent` (src/probe/outbox.cpp) moves the sent mark for reports that are then refused, and `Succession::welcome` welcomes probes though no two copies can be made.
  `floor_of` (src/cluster/recovery/floors.cpp) takes that mark, so the floor is the time of `recover`. It is not B10: these seconds cannot have been final. Likely also: full disks, and an unsent backlog below the mark.

**Fix.** A collector that has been unable to save for 2 s, for want of peers or of disks with the newest results, turns probes away. Their marks then stand still. One that has just started welcomes none until it can save.

**Not chosen.** Taking the mark back after a refusal. A report that is refused may have been saved all the same.

**Cost.** After such an outage a probe learns from its next pong that it may send, up to a second later.

**A second fix.** Full disks must go on taking old reports, so their probes stay welcome, and their marks moved with each live report that was refused. From level 2 a pong names the last slot that may be in turn, and the probe keeps later reports.
The marks then stay within about 20 s of the oldest report that is offered. `PinTest.TheMarkStandsStillWhileTheCollectorsDisksAreFull`, `PinTest.AProbeLeavesACollectorWithNoRoomForOneThatHasSome` and `Aftermath.FullDisksAskProbesToKeepWhatTheyWouldRefuse` test that. It costs a byte in each pong.

**Tests.** `Aftermath.WhatWasSpooledWhileNoCollectorCouldSaveIsMeasured`, `tests/finds/restores/recover_keeps_refused_spools.py`. The simulation loses all disks at one moment, so none refuses beforehand.
