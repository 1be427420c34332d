# stalled-slow-reader: a test of the listener failed by chance

State: no broken promise: the test was wrong.

`ListenerTest.DropsReadersThatStallButNotAnEarlierOneThatIsSlow` failed once, under a sanitizer on a very busy machine. Its slow reader got 196,608 bytes and was dropped.

**Cause.** That reader read nothing until the second answer had been made. When that takes over the 2 s of a stall, it has stalled, and the listener is right to drop it.

**Fix.** It reads from the start, on a thread of its own. The limits, the pace and both assertions are the same.
