# thin-7: after `apply` lowered `link_mbps`, a thin site fell behind without limit

State: fixed.

A model tester found it on going from 100 to 30 Mb/s, 41 to 52 ms from the collectors. Seconds stayed unfinished for 60 to 84 s within 100 s.

**Cause.** A collector learnt a probe's rate only from its hello. So it went on delaying its acknowledgements, while the probe was now thin and kept one segment out at a time.

**Fix.** A probe tells each connection its new rate.

**Rejected.** Dialling afresh. With a collector behind a measured link, one more probe changes every share, and a whole fleet would dial at once.

**Left.** By reading, a TCP proxy before a collector delays acknowledgements too, which slows a thin probe that is 15 to 55 ms away.

**Test.** `UplinkTest.RepliesFollowAShareThatTheNetworkFileHasLowered`.
