# wires-1: A mirror that stopped read as loss if the probe's LAN had hellos or ARP

State: fixed.

Found by a model tester. One VRRP hello a second made 5,672 packets lost in 12 s.

**Cause.** Hellos and fast broadcasts showed that the tap could see, though they came unwrapped, from the probe's own LAN.

**Fix.** At a tap that a mirror feeds, every unwrapped frame is hollow.

**Cost.** Such a mirror must itself bring steady frames. `tzsp.pcap` vouched for its last 2 s by unwrapped ARP alone, so its test now wraps that ARP for the old counts, and expects unknown without.

**Test.** `BlindSpots.ATapThatAMirrorFeedsVouchesByNothingElseAndOneThatItPassesDoes`.
