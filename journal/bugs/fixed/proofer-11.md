# proofer-11: (P69, P74) A healthy chain of hubs gets backward legs, and false clock and circuit warnings

State: fixed.

A model tester found it, and read the cause in the code.

The release has the phantom legs, but untimed and with no warning. Probably `keep_own_copies`.

**Fix.** The legs of a hub's own path took in the sightings at hubs beyond it. Those with a lower hop limit than the arrival's are now left out.

**Test.** `tests/finds/hubs/healthy_chain_of_hubs.py`.
