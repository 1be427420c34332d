# chaos-9: busy seconds vanished from `/paths` while nothing could turn final

State: fixed.

A model tester found it, on real processes of 0.7.0. Over 20 seconds had no row and were not named.

**Cause.** By the code, a reader dropped a settled draft from the board because its other direction was empty. The job under way asked nothing, so it put none back. The rig's traffic runs both ways by default.

**Fix.** A segment that has settled with no row is not silent, so its draft stays.

**Test.** `Board.KeepsADraftWhoseEmptySegmentsHaveSettled`.
