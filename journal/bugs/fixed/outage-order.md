# outage-order: A report's count of outages depended on the order of its taps

State: fixed.

A model tester read it in the code. If one of a carrier's two taps saw an outage in two parts, the line had one outage or two, by which tap came first.

**Fix.** Outages that overlap are joined in order of time. No cost.

**Test.** `SlaReport.ItIsOneWhicheverTapSawItInTwoParts`.
