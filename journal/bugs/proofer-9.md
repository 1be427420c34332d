# proofer-9: Frames flooded to the tap of a carrier's second circuit are lost there

State: open.

Found by a model tester. With no loss, that circuit has 372 lost. It came with [the receivers' ways](../receivers-ways.md), and 0.7.0 does not have it.

**Cause.** `Carriers::go_by_circuits` takes sightings on circuits that cannot meet for copies of their own, even under one carrier.

**Fix.** None was tried. To go by carrier again would hide the loss of true copies over two circuits of one carrier.

**Test.** The find's own script.
