# chaos-17: `inconclusive` names a restarted probe's healthy partner

State: fixed.

A model developer's runs of `tests/rig/load_with_faults.py --plan chaos` found it. Seed 47406 with six collectors had 4 such rows.

- **Promise:** P47. The checker found no wrong count.
- **Shows:** ops-red restarts on an empty folder just as Red fails. For four seconds, rows of hub -> ops name both ops-red and ops-blue as `inconclusive`, though ops-blue was sound.
- **Cause:** subnets that kept to Red got nothing, while Blue's did. Their answers had reached the hub unseen by ops-red, which was off, so the subnets might have moved. `excuse_cut_off` named the whole far stage for any such doubt.

**Fix.** Where the only signs are answers that a blind far probe may have missed, only the blind probes are named. No count changes.

**Wrong guess.** The last guards. A trace of each rule showed the real one. Earlier cases in `analyze` had not shown it; it takes a subnet that keeps to the failed carrier, and answers.

**Test.** `tests/system/test_blind_partner.py`, and the script chaos-17.
