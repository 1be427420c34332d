# proofer-9: Frames flooded to the tap of a carrier's second circuit are lost there

State: fixed.

Found by a model tester. With no loss, that circuit has 372 lost. It came with [the receivers' ways](../../receivers-ways.md), and 0.7.0 does not have it.

**Cause.** `Carriers::go_by_circuits` takes sightings on circuits that cannot meet for copies of their own, even under one carrier.

**Fix.** `Carriers::may_be_flooded`: where a carrier brings no copy in the window, a missing one is a repeat if the carrier delivers other packets around it, or if its flow also leaves by one carrier alone.

**Test.** The find's own script.

**Cost.** A carrier that drops every true copy for over 3 s, and nothing else, has `repeats` in place of loss. Its batches are those of flooding.

**Two truths.** Flooding for over 3 s to the tap of a carrier that takes nothing else that way reads as its outage. Unknown would hide the outage of a carrier of copies: `test_two_truths_a_dead_carrier_*`.
