# porter-4: a heartbeat on another route than its neighbours gets their delay, and a false loss

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

- **Promise:** P7, P12, P69, P1. Plain use; nothing is lost or late.
- **Shows:** identical beats leave every 20 ± 1 ms and take 10 ms, beside a flow of the same class that takes 30 to 33. Nine of ten rows say about 30.4 ms within 11.6 µs, and one beat is lost. A slower heartbeat is likewise shown too fast.
- **Cause:** the neighbours' range comes before the rhythm (docs/identical-packets.md#which-arrival-is-whose), so each beat is paired with the next one's arrival. The captures do tell: the rhythm fits 10 ms within 20 µs, with no beat left over. So it is not B42.

**Test.** `tests/finds/porter/porter-4.py`.
