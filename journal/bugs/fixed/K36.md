# K36: A thin unknown tunnel among much off-lane UDP was missed, so the tap vouched for frames that it could not read

State: fixed.

Found by reading the code. Five packets in an unknown tunnel, among 40,000 other UDP frames a second, read as lost.

**Cause.** Only 40 packets in each 10 ms were searched.

**Fix.** Every off-lane packet but TCP is searched, and the ration is gone. `may_end_with_packet` first asks, with no branch, whether a length field in the first
96 bytes fits the rest of the packet. Only those that pass leave the quick path.

**Test.** `BlindSpots.AThinUnknownTunnelIsFoundAmongAnyAmountOfOtherUdp`.
