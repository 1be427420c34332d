# old-loss: reports that an earlier restore had lost made sound disks seem old

State: fixed.

A model tester saw it once, and it then repeated on real processes. A probe was away during a restore's `recover`, which was not run again. Later etcd and the power were lost, and `recover` wrote off the last 2 s, whose input the disks held.

**Cause.** Acknowledged reports that no disk holds were taken as proof that the disks had gone back, however old they were.

**Fix.** Those from before the end of the last write-off prove nothing, once their probe has got past that time: disks that go back lose its newer reports too. They are given up as usual. `--without-one` played no part.

**Test.** `RestoredDisk.ReportsThatAnEarlierRestoreLostDoNotMakeSoundDisksSeemOld`.
