# fresh9-2: A tap's only ERSPAN session was remembered as beside a plain port

State: fixed.

A model tester found it. It was a regression of [lanes-17](lanes-17.md)'s second fix. A probe stopped before its only session had brought 1,024 packets of the lanes.
When the session came back renumbered, or the tap was rewired, real loss was `tap_silent` until `mirror-sessions` was deleted.

**Cause.** Until 1,024 mirrored packets have come in a row, a run allows that a plain port shares the tap. That doubt was stored as a fact.

**Fix.** A plain port is stored only if an unmirrored packet of a lane came before a mirrored one, or if an earlier run stored it. Nothing changes within a run.

**Test.** `ProbeTest.ATapsOnlySessionMayComeBackRenumberedAfterAShortRun`.
