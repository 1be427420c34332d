# chandler-12: under sampling, a tunnel's keepalives hide a third of a dead flow's loss (REGRESSION since 0.7.0)

State: open.

A model tester found it, in a variation of [mason-1](fixed/mason-1.md).

- **Severity:** medium to low. Hidden loss.
- **Promise:** P42, P50. No fault but the loss.
- **Shows:** at 1 in 16, a flow of 100 datagrams a second is dropped while others cross. The far tap alone has an ESP frame between the sites' addresses every 3 s. Those 20 frames make 107 of 358 samples `inconclusive`, which is about 85 packets for each. 0.7.0 finds all.
- **Cause:** not traced. The last guard's rules for the lane's own tunnel (src/match/fate/loss/last_guard.cpp) may count a frame as 16, or samples as packets.

**Test.** `tests/finds/tunnels/keepalives_beside_a_sampled_dead_flow.py`.
