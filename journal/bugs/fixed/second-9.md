# second-9: a late founder threw its seat away if the others had been restarted

State: fixed.

A model tester found it, on real processes. Among five, with the fifth away, etcd then refused it a new seat.

**Cause.** A late founder reads the token from another's command line, which had it only until that one's first restart.

**Fix.** Founders keep the token in `founded`, and pass it at every start. Those that an earlier build founded have none, and a late one then joins as before.

**Test.** `test_a_late_founder_keeps_its_seat_after_the_others_have_restarted`.
