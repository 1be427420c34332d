# aside-without-room: a file that was set aside came back minutes after the disk had room again

State: fixed.

The simulation found it, in `expiring` seed 84000361: a lone collector whose reads failed and whose disk was full, by turns. We first took the results for lost. They came back 42 s after the last
fault, and answers named them until then.

**Cause.** The wait between tries doubles, up to 10 minutes, to spare a disk with a bad sector. It also doubled when the file read well and its blocks found no room.

**Fix.** A try on a disk with less room than the file's size is repeated as soon as there is that much, and the waits start again from 1 s. After reads alone have failed, the file
may still stay aside for as long again as they did, and 10 minutes at most.

**Test.** `Faults.AFileThatWasSetAsideComesBackAsSoonAsItsBlocksHaveRoom`.
