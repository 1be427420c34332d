# K62: A flow whose first 72 bytes never change is sampled wholly or not at all

State: the flow is still not sampled, but no row is wrong for it.

Recorded from the project's own runs and reading, up to 0.5.0. A flow whose first 72 bytes never change is sampled wholly or not at all.

Selection would have to hash bytes that not every tap holds, or a checksum that a sender's tap sees unfinished. It would also change every digest.

**Failed attempt.** Selection also hashed the check of each UDP datagram that is longer than 72 bytes. Each line is a model-made flow of 3,000 packets at 1 in 16, with no loss.

| Flow and captures | Before | With it |
|---|---|---|
| Begins alike, whole frames | No sample | 188 samples, all delivered |
| Begins alike, cut frames, junk checksums at the sender | No sample | No sample |
| An ordinary flow, in those same captures | 177 samples, all delivered | 210 samples: 201 unknown, and 1 falsely lost |

The two ends no longer choose the same packets, in flows that were right. So it was not kept.

**Since selection hashes only the core** ([why](../hashing-the-core.md)), this also takes in a UDP flow in which only the length varies,
and a TCP flow in which only the numbers vary, beside a constant timestamp or a constant IP ID other than 0.

**Fix.** The probe [counts them](../undrawn-packets.md), and the path's row has such packets as `undrawn`. Its range holds their loss, and a watch measures them. The test is `tests/system/test_undrawn.py`.
