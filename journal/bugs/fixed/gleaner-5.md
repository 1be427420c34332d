# gleaner-5: false loss on the carrier that a receiver had pruned (P1, P49)

State: fixed.

A model tester found it, and read the cause in the code.

b moves from Red to a dead Blue, and then prunes Blue too. Red, which dropped nothing, has 30 final losses in second 9.
The release has none, though it also misses Blue's 186, of which 126 are now found.
Likely cause: `take = took` in `takers_among` brings Red back, and Blue's join in `Interest::excuse` denies the excuse.

**Fix.** The hand-offs that take a group were chosen once for each second, and leaves were applied to each packet. `GroupWays::choose` now goes by the packet's time too.

**Test.** `tests/finds/multicast/pruned_carrier_loses_nothing.py`.

The same mistake could put an outage's last 2 s on the carrier that the receiver then joined: `test_a_carrier_loses_none_of_another_receivers_copies_before_it_is_joined`.
