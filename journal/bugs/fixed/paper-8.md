# paper-8: Outages that each lost 50 samples of 50 were taken for chance

State: fixed.

A model tester found it. It came from [office-8](office-8.md)'s fix, which weighed such a second as three losses against a lossy time an hour earlier.

**Fix.** A second that is proof by itself is doubted only if its own neighbours lost lone samples. No cost.

**Test.** `Timeline.NorSurelyIsARunThatScatteredLossWouldGiveASampledPath`.
