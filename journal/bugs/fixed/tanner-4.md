# tanner-4: With one collector cut from two others, the status blames those two, and says that the cluster has stopped

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** low: a false alarm, whose remedy is to replace healthy collectors. A regression, from the fix of [courier-9](courier-9.md).
- **Promise:** P237. One ordinary fault, with four collectors or more.
- **Shows:** every path turns final, but c4 gives -1 to spare, and finds shards "short of a copy, on c2, c3; too few are left to go on".
- **Cause:** `Overview::count_copies` (src/cluster/overview.cpp) counts peers in their order. c1 comes first, and takes out both that it does not reach.

**Test.** `tests/finds/cluster/one_collector_cut_from_two.py`.

**Fix.** Peers are counted in order of how few others they miss.
