# capture-1: A packet that is held once whole and once cut counts twice

State: fixed.

A model tester found it. One port was read by XDP and another by AF_PACKET, and a path that lost nothing showed 50% loss.

**Cause.** With no finished checksum, a whole frame got a computed check and a cut one got its field. Different checks mean different packets.

**Fix.** Each sample records where its check came from. `packet/cut_copies.h` gives a later copy the first one's check, if only one of them was whole.

**Test.** `CutCopies.*`. The earlier test of XDP against AF_PACKET finished every checksum.

**Not chosen.** Taking 0 for any check would have needed the same excuse in the folding, the copy habit and the matcher.

**Cost.** A table look-up for each long sample with no finished checksum.

**End.** A finished but wrong checksum still gave two checks. Such frames are now remembered, and cut frames too while the tap has had one in the last second: `CutCopies.AWrongChecksumDoesNotTellThemFromWholeOnes`.
Giving every long frame its field was simpler, but a damaged packet then had the check of a sound one.
If a second's first such packet is cut and then whole, it still gets two. A sound packet and its damaged twin give those frames too.
