# chandler-10: a tunnel's keepalives hide all the middle of a long outage

State: fixed.

A model tester found it, in a variation of [mason-1](mason-1.md). 0.7.0 has it too.

- **Severity:** medium. Hidden loss of a whole path.
- **Promise:** P42, P50. One ordinary fault.
- **Shows:** the far tap alone has an ESP frame between the sites' addresses every 2 s, as from a standby tunnel. A lane of 100 packets a second is out for 16 s. All but its first 3 s and last 2 are `inconclusive`: 1,115 of 1,611 losses, for eight frames. A single frame hides 153. docs/matching.md asks for a frame for every 16.
- **Cause:** in an outage that it is too thin to hold, a tunnel keeps the flows that never cross (`Weighing::covered`, src/match/fate/loss/cover.cpp). In a window with no match, that is every flow.

**Test.** `tests/finds/tunnels/keepalives_through_a_long_outage.py`.

**Fix.** Where nothing crosses, under six frames of the lane's tunnel keep no flow. 9 of the 1,611 are unknown. 300 fresh thin mixes with a detour, 211 of them with such a tunnel, scored the same. The test in CI is in `tests/system/test_tunnel_signs.py`.

**A wrong guess.** The sum was not empty: one packet had a frame to itself, and so counted as outside the outage.

**Left.** Six frames or more in a window, or a sampled one at 1 in 16, still pass that test. That was read in the code, and not run.
