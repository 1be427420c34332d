# sieve-1: A mirror session that is down at the first start reads as loss

State: fixed.

A model tester found it. One of two ERSPAN ports heard only VRRP, and gave 2,798 false losses.

**Cause.** The fix for [capture-10](capture-10.md) took a port with no lane's packet for a plain one.

**Fix.** Such a port goes by the whole tap.

**Test.** `TwoPorts.OneWithNoLanesPacketGoesByTheWholeTapEvenAfterARestart`.
