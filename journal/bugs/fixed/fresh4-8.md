# fresh4-8: a UDP tunnel whose first byte looks like RTP's gave false loss

State: fixed.

A model tester found it. A later mend of [lanes-21](lanes-21.md) took answered datagrams that begin like RTP for a call, counting on random bytes. A tunnel's first byte is the same in every packet.

**Fix.** That mend is undone.

**Test.** `BlindSpots.AnAnsweredTunnelThatBeginsLikeRtpIsStillATunnel`.
