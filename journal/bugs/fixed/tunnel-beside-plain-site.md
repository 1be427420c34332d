# tunnel-beside-plain-site: One peer's tunnel hid another peer's loss

State: fixed.

A model tester's captures showed 0 of 27 losses. The decrypted packets were hop samples that the hand-offs lacked. See [rows-10](rows-10.md).

**Test.** `OtherTraffic.ATunnelPastTheHandOffsHidesNoLoss`.
