# proofer-6: Where two carriers meet, most of an outage is in no row of `wan`

State: fixed.

Found by a model tester. `wan` had 153 of 367 drops. It came with [the receivers' ways](../../receivers-ways.md), and 0.7.0 does not have it.

**Cause.** Only arrivals in the window show that Blue hands the group to Red. Once there were none, the packets were taken to be for other receivers.

**Fix.** That of [proofer-5](proofer-5.md).

**Test.** The find's own script.

**Cost.** The other 214 drops are `inconclusive` in `wan`, not lost. `end_to_end` has all 367 as lost.
