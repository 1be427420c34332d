# chandler-11: under sampling, the outage of a service behind a NAT is hidden for 7 s (REGRESSION since 0.7.0)

State: fixed.

A model tester found it. The fix for [mason-11](mason-11.md) only shortened it.

- **Severity:** medium. Hidden loss, in plain use of a NAT at a fixed rate.
- **Promise:** P42, P202. One ordinary fault.
- **Shows:** at 1 in 4, 100 queries a second cross a NAT that keeps IP IDs, and are delivered. Then all are dropped. The first 3 s are lost, the next 7 are `inconclusive`, and the rest is lost again. 142 of 326 samples are hidden, and 205 before that fix. 0.7.0 finds all, and so does this release with no NAT.
- **Cause:** inferred from the code and those times. `RedrawnNames` (src/match/fate/loss/proxied.cpp) reads the last 14 s by groups, in which a translated packet's two sightings seem not to be joined. So each delivered query counts as one missing packet and one stranger of its server, just as if a device had drawn it anew.

**Test.** `tests/finds/nat/sampled_outage_of_a_service.py`.

**Fix.** The cause was as inferred. A stranger no longer counts if an unpaired packet has all its portable bits, since it then kept its draw. All 326 are found.

`test_queries_that_crossed_a_nat_hide_no_later_outage_of_their_server` fails without it. The earlier tests of this rule had no NAT.
