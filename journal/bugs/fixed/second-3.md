# second-3: a rebuild of etcd hung if a founder was killed just before it saved its token

State: fixed.

A model tester found it, on real processes. The other founder had counted it, had become etcd, and answered no more roll calls.

**Cause.** A member let another count it before anything was on its disk.

**Fix.** It saves each token before it offers to be counted on it. After a restart it asks the others' peer ports for their seats, which etcd lists without a majority. If its own seat
has the id that one of those tokens gives, it starts with that token.

**Rejected.** Starting with a promised token unchecked strands the member if the other never counted it.

**Cost.** It relies on how etcd 3 derives a member's id. Should that change, the test fails.

**Test.** `test_a_founder_that_stops_before_etcd_has_started_goes_on_with_the_founding`.
