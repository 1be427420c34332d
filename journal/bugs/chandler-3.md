# chandler-3: a path's long outage is hidden if its sender gives the hub the same datagrams a little later (REGRESSION)

State: fixed, but for what was hidden before.

A model tester found it, and read the cause in the code.

- **Severity:** medium to low. Hidden loss, with an untrue reason. It widens the limit of [mason-2](fixed/mason-2.md).
- **Promise:** P42, P47. One ordinary fault.
- **Shows:** a host sends each datagram, with no IP ID, to a server beyond the hub, and 0.3 s later to one at the hub. The hub drops the first flow, which is all that its path has. After 14 s all of it is `packets_rewritten`: 552 of 1,306. Before the second fix of [assayer-6](fixed/assayer-6.md) all were lost. Beside other traffic 1,153 are hidden, as they were before. 0.7.0 finds all in both cases.
- **Cause:** `has_one_server_that_gets_nothing` (src/match/fate/loss/redirected.cpp) now has such an outage ask the hub, which takes the other copy's trace for a redirection. `add_fanned_out_flows` lists only copies that leave in one slot.

**Test.** `tests/finds/hubs/hub_gets_the_same_datagrams_later.py`, also with `--busy`.

**Fix.** With nothing crossing, the hub must have some packet for both sites in one slot. A copy that its sender made so close in time is listed at the source. `test_a_paths_only_flow_is_lost_though_its_sender_gives_the_hub_the_same_bytes_later` fails without it.

**Rejected.** A source that remembered earlier slots would mend `--busy` too. But it would list every heartbeat that goes to two sites, and those would be lost behind a balancer.

**Left.** While the source's probe is of 0.7.0, it lists no such flow, so 552 are hidden even if both copies leave at once (`--old --live`). A balancer then gives the same reports. Asking for a newer source would make that false loss during an upgrade, so they stay unknown.
`--busy` is as before: `test_mason_2_*` in `tests/known/test_nat.py`. By reading, copies that leave at once by two probes of the source now hide such a path's long outage too.
