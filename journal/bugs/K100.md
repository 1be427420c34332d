# K100: A subnet moves, or a router takes a ping, and no answer gets back: false loss

State: fixed for the subnet, and a limit for the ping.

Recorded from the project's own runs. A model tester found that only half of it has no fix.

**No fix** for the ping. `SecondTruth.PingsThatARouterTakesAndDoesNotAnswerLookLostBehindIt` builds both truths.

**Open** for the subnet. Its two truths give the same captures only at the path's two sites. The tap of the site that it moved to sees the packets, and names the subnet in the status.

**Failed attempt.** Reading that tap was built, and took the false losses from 500 to 1 in `analyze`. It also hid 1,499 of 1,500 real losses behind a hub, and kept a collector's rows from turning final. [K21](K21.md) has the runs.

**Test.** `test_k100_a_subnet_that_moves_and_sends_no_answer_is_not_loss`.

**End.** As [K21](K21.md): `test_hosts_that_move_to_a_third_site_and_send_no_answer_lose_nothing`.
