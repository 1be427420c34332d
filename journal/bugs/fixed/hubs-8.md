# hubs-8: a receiver that has left gives its carrier suspected outages

State: fixed.

A model tester found it, and read the cause in the code.

- P197, P277. Plain use, at the default rate.
- **Trigger:** a receiver leaves a group of 5 packets a second, which still goes to another. 2 and 20 a second do it too.
- **Expected:** no incident. **Got:** about 7 "Suspected outage ... on Red" in 100 s, and about 70 suspect seconds. `SojournPathOutageSuspected` should follow, but was not run.
- **Cause:** match/rows/unsampled.cpp:173 calls unsampled packets vanished, and knows nothing of leaves.
- **Rule:** what excuses a sample excuses the packets around it.

**Fix.** A batch names the groups of its witnesses, and `Unowed` applies the samples' ways and leaves to them. The names are entries of `memberships`, which any release can carry, so the fix needs no raised level. A new hash in the witness was the other choice, but two releases' witnesses would then not have matched.

**Test.** `tests/finds/multicast/leave_is_no_suspected_outage.py`.

**Cost.** Up to 27 bytes in a batch for each multicast flow that has witnesses.

**Second fix.** A batch names the witnesses' senders too, in the room that their groups leave, so one refused sender is told apart. The test is in `test_owed_copies.py`.

**Left.** The source's probe must be of this release.
