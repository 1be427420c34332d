# nat-between-bare-captures: with no network file, a flow through a NAT is left out with no word

State: fixed.

A model tester found it. `analyze` promises to name the shared traffic that it leaves out, but compared only packets with equal addresses.

**Fix.** It also compares the packets' data and IP IDs, and names each pair of hosts under both its names.

**Rejected.** Placing both names would measure the flow. But a public address may also stand for hosts behind neither tap, and the server's answers to those would read as lost. One stream that is sent to a host at each tap would pass for a NAT too. Neither was tried.

**Test.** `test_two_bare_captures_name_the_traffic_that_a_nat_between_them_renames`.
