# public-4: An outage of a feed with a TTL under 20 is hidden as `ttl_expired`

State: fixed for groups.

Found by a model tester. 307 of 365 dropped samples were unknown.

**Cause.** Only the window's arrivals could show that a TTL was enough.

**Fix.** A group's TTL is enough if the group last arrived with hops to spare, and with no more than that TTL. A route that grows too long therefore reads as loss. Unicast with a low TTL is as before.

**Test.** `test_a_low_ttl_that_was_enough_hides_no_outage`.
