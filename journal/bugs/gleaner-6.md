# gleaner-6: the first second of drops after a rejoin is in no row (minor)

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

b takes Red, and rejoins a dead Blue. 30 of 453 drops are not sent, lost or unknown in `wan`. The release has 453 lost.
The manual allows 1 s after a join before loss counts. Likely cause: `newcomers` in `GroupWays::entries`.

**Test.** `tests/finds/gleaner/gleaner-6.py`.
