# porter-4: a heartbeat on another route than its neighbours gets their delay, and a false loss

State: fixed.

A model tester found it, and read the cause in the code.

- **Promise:** P7, P12, P69, P1. Plain use; nothing is lost or late.
- **Shows:** identical beats leave every 20 ± 1 ms and take 10 ms, beside a flow of the same class that takes 30 to 33. Nine of ten rows say about 30.4 ms within 11.6 µs, and one beat is lost. A slower heartbeat is likewise shown too fast.
- **Cause:** the neighbours' range comes before the rhythm (docs/identical-packets.md#which-arrival-is-whose), so each beat is paired with the next one's arrival. The captures do tell: the rhythm fits 10 ms within 20 µs, with no beat left over. So it is not B42.

**Fix.** Before a stream is paired within its neighbours' delays, its arrivals are tried a whole number of beats away. If exactly one such delay fits at least 16 of them over four times more tightly, the stream takes it (`better_fit_than`).

**Cost.** A pass over each stream that has neighbours.

**Test.** `tests/finds/copies/heartbeat_on_its_own_route.py`.

**Failed attempt.** Comparing the widths of the two fits gave wrong delays in three stored mixes. A shift leaves out the arrivals at one end, and with them any outlier there.

**Limit.** A stream that is as regular as its path, or has under 16 beats in the window, still takes its neighbours' delay (B42).
