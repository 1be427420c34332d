# mason-10: a late failover into a tunnel that was busier before the outage is loss (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. False loss of a whole path. The tunnel must have carried other traffic first.
- **Promise:** P1, P50. One ordinary fault.
- **Shows:** a new outside tunnel has 400 frames a second, and 5 from 3 s into an outage. After 18 s of outage the lane's 200 packets a second take it. All 3,592 are lost. Before a5873f0c none was.
- **Cause:** the saved notice keeps the tunnel's busiest second, and `other_users` (src/match/fate/loss/whose_tunnel.cpp) clears it while it stays under that. `could_hold_the_lane` should catch the rise, but compares with one second at the start of what it reads, and a rise from 5 to 205 frames does not count.

**Test.** `tests/finds/tunnels/late_failover_into_a_busier_tunnel.py`.

**Fix.** The notice counts only while the tunnel is still about as busy as it says. A VPN user whose traffic falls off in a long outage therefore makes the rest of it unknown.

**Later.** A lane that took the place of just as many frames, over 14 s earlier, still read as lost. It is now [`unlisted_tunnel`](../../unlisted-tunnels.md): `test_a_lane_that_takes_the_place_of_*` in `tests/system/test_unlisted_tunnels.py`.
