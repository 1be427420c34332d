# hubs-8: a receiver that has left gives its carrier suspected outages

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- P197, P277. Plain use, at the default rate.
- **Trigger:** a receiver leaves a group of 5 packets a second, which still goes to another. 2 and 20 a second do it too.
- **Expected:** no incident. **Got:** about 7 "Suspected outage ... on Red" in 100 s, and about 70 suspect seconds. `SojournPathOutageSuspected` should follow, but was not run.
- **Cause:** match/rows/unsampled.cpp:173 calls unsampled packets vanished, and knows nothing of leaves.
- **Rule:** what excuses a sample excuses the packets around it.

**Test.** `tests/finds/hubs/hubs-8.py`.
