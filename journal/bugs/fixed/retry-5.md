# retry-5: One carrier's maintenance window erased another's unseen share

State: fixed.

A model tester found it, in the fix of [desk-14](desk-14.md). With 30% of packets in a tunnel, a standby's window turned the other carrier's line `met`.

**Cause.** The window was cut out of the site's `egress`, but not out of the other carrier's `wan`, so the two seemed to agree.

**Fix.** It is cut out of `egress` only where the site has no other carrier.

**Cost.** At a site with two, packets that pass no hand-off during a window still count as unseen. They may be the other carrier's.

**Test.** `test_a_standbys_window_hides_no_tunnel_of_the_other_carrier`.
