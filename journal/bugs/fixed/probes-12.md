# probes-12: A flipped bit in a gzip capture was reported as healthy capture

State: fixed.

Found by a model tester. A packet that had arrived was lost in a final row, and only then did the probe exit 1.

**Cause.** gzip's checksum comes last.

**Fix.** The first pass, which looked for pcapng's drops, now unpacks a whole gzip file, and a damaged one is refused before any frame is used. That would have spread [clients-14](clients-14.md) to every large `.gz`, so it was mended with it.

**Cost.** A gzip file is unpacked once more each time it is opened. The frames before the damage are no longer read, since nothing says where it is. A gzip stream cannot be checked in time.

**Test.** `CaptureFile.NoFrameOfAGzipFileIsReadBeforeItsChecksum`.
