# chandler-10: a tunnel's keepalives hide all the middle of a long outage

State: open.

A model tester found it, in a variation of [mason-1](mason-1.md). 0.7.0 has it too.

- **Severity:** medium. Hidden loss of a whole path.
- **Promise:** P42, P50. One ordinary fault.
- **Shows:** the far tap alone has an ESP frame between the sites' addresses every 2 s, as from a standby tunnel. A lane of 100 packets a second is out for 16 s. All but its first 3 s and last 2 are `inconclusive`: 1,115 of 1,611 losses, for eight frames. A single frame hides 153. docs/matching.md asks for a frame for every 16.
- **Cause:** not traced to its line. Just the seconds whose window has no match are hidden. It seems to be `Weighing::covered` (src/match/fate/loss/cover.cpp), which leaves an outage's packets out of its sum, and takes the lane's own tunnel for enough if that sum is empty. `are_strays` guards only an outside tunnel.

**Test.** `tests/finds/chandler/chandler-10.py`.
