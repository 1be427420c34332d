# record-3: The recount held a backup carrier's loss and delay against the main one

State: fixed.

A model tester found it. It came from [paper-4](paper-4.md)'s fix, which gave five minutes' sum to the way that most of them took.

**Fix.** A path that crossed another carrier is read minute by minute. Each way answers for the trouble of its own minutes, out of all five minutes' packets.

**Cost.** Five more queries, for such paths alone. The share is a lower bound, so the recount can miss a brief way's breach that the counters would show.

**Test.** `Recount.AMinuteOnAnotherCarrierIsNotHeldAgainstItsOwn`.
