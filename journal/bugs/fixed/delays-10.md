# delays-10: a hub's wrong source was blamed on a spoke alone

State: fixed.

A model tester found it. Both of a hub's hand-offs shared a source that was 15 ms wrong. They stayed trusted, and 30 of 30 rows of the other leg were 15 ms off.

**Cause.** Suspects were tried one probe at a time, so two probes on one receiver cleared each other.

**Fix.** A site's sources are also tried together, unless one of them alone explains the contradiction.

**Cost.** One more solution for each such site, only after a contradiction. When the spoke is the wrong one, the hub's sources are dropped on that path too, since the packets cannot tell.

**Test.** `Suspects.ASitesSourcesAreOneSuspect`, and `tests/finds/clocks/hubs_wrong_source_is_named.py`.
