# stalled-slow-reader: a test of the listener failed by chance

State: no broken promise: the test was wrong.

`ListenerTest.DropsReadersThatStallButNotAnEarlierOneThatIsSlow` failed once, under a sanitizer on a very busy machine. Its slow reader got 196,608 bytes and was dropped.

**Cause.** That reader read nothing until the second answer had been made. When that takes over the 2 s of a stall, it has stalled, and the listener is right to drop it.

**Fix.** It reads from the start, on a thread of its own. The stalled one is given 3 s. The limits, the pace and both assertions are the same, and a model tester judged the test as strict.

**Left.** By that tester's reading it can still fail, if making the second answer holds the listener's only thread for over 2 s. Making the answer before the listener starts would rule that out.
