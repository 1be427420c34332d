# seed-62006270: full disks passed for the end of all input

State: fixed.

The simulation found it, as a missing blind row. A seeded test then showed that spooled time is closed too.

**Cause.** When all streams have ended, their last seconds are closed ([history-7](history-7.md)). A collector took that to be so if its own disk had got no newer batch for 2 s.

**Fix.** It goes by the newest batch on any disk, and waits while a probe in touch has reports to deliver.

**Test.** `FullDisks.DoNotPassForTheEndOfAllInput`.
