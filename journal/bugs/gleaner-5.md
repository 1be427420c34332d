# gleaner-5: false loss on the carrier that a receiver had pruned (P1, P49)

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

b moves from Red to a dead Blue, and then prunes Blue too. Red, which dropped nothing, has 30 final losses in second 9.
The release has none, though it also misses Blue's 186, of which 126 are now found.
Likely cause: `take = took` in `takers_among` brings Red back, and Blue's join in `Interest::excuse` denies the excuse.

**Test.** `tests/finds/gleaner/gleaner-5.py`.
