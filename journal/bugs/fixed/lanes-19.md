# lanes-19: Gaps in a feeding ERSPAN's numbers read as loss if its addresses lay in two sites

State: fixed.

Found by a model tester. The tap opened it as its feed, but followed its numbers as a tunnel's.

**Fix.** ERSPAN that feeds the tap is a mirror wherever its addresses lie.

**Test.** `BlindSpots.TheMissingNumbersOfAFeedFromAnotherSitesAddressAreCaptureDrops`.
