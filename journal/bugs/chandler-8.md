# chandler-8: a hub with one tap that sends the same data as its spoke hides the next leg's long outage (REGRESSION)

State: fixed, but for what was hidden before.

A model tester found it, and read the cause in the code.

- **Severity:** medium to low. Hidden loss, with an untrue reason.
- **Promise:** P42, P47. One ordinary fault.
- **Shows:** a spoke and its hub send the same heartbeat, with no IP ID, to a server beyond the hub. The hub's one tap sees the spoke's come and go unchanged. The second leg is out for 30 s, and after 14 s the drops are `packets_rewritten`: 28 of 60 are found. Before the second fix of [assayer-6](fixed/assayer-6.md) all were. If other packets cross, 4 are found, as before. 0.7.0 finds all in both cases.
- **Cause:** `HubTraces::show_it_moved` (src/match/fate/loss/redirected.cpp) takes the trace of the hub's own packet for the spoke's, renamed, if one tap has both. It does not ask whether the packet also left under its own name. `has_one_server_that_gets_nothing` now sends a whole path's outage there.

**Test.** `tests/finds/hubs/one_tap_hub_sends_the_same_data.py`, also with `--numbered` and `--busy`.

**Fix.** That of [chandler-3](chandler-3.md): with nothing crossing, only a packet that the hub has for another site counts. All 60 are found.

**Left.** `--busy` is as before: `test_chandler_8_*` in `tests/known/test_nat.py`.
