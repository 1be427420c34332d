# chandler-1: a few strangers hide the outage of a tunnel between the sites (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium to high. Hidden loss on a path that is an IPsec tunnel, where anything reaches the far site by an untapped way.
- **Promise:** P42, P51. No fault but the loss.
- **Shows:** the tunnel has 200 frames a second and is out for 14 s. Two unrelated datagrams a second come unseen at the source. 1,405 of 2,802 losses are `inconclusive`. Before the fix for [rigger-2](rigger-2.md), and in 0.7.0, 26 were. At 1 in 16, with other traffic that crosses, 680 of 1,701 are, against 19.
- **Cause:** `Carriage::excuse_opened` (src/match/fate/loss/last_guard.cpp) lets one stranger excuse every frame of an absent tunnel that was due then, and counts nothing. With no match, that is 0.4 s of frames. In a sampled ledger it is the whole window's.

**Test.** `tests/finds/tunnels/strangers_beside_a_tunnels_outage.py`, also with `--sampled`.

**Fix.** A tunnel that lacks over four packets for each stranger, and six more, is not excused. The test in CI is in `tests/system/test_tunnel_signs.py`. A tunnel that is as thin as the strangers still is.
