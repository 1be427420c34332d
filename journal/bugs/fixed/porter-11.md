# porter-11: an `apply` that changes sampling turns a tap's copies into packets, and loses them

State: fixed.

A model tester found it, and read the cause in the code.

- **Promise:** P1, P2, P57. Plain use with a tap that doubles frames.
- **Shows:** copies trail by 8 ms, and the path takes 4. A new `key_epoch` gives `sent` 20,041 of 20,023, and 9 lost. `one_in` from 16 to 1 (`--rate`) loses 9, and a new watch (`--watch`) 8.
  It was first seen in `ingress`, where the hop takes only 50 µs.
- **Cause:** `Samplers::sample` (src/probe/seal/samplers.cpp) picks the settings by each frame's stamp. A copy just after the change has no sampled original with its digest, so it is a new packet. Its arrival came before the change, outside the span that `excuse_other_settings` looks at.

**Fix.** A record that follows a change of its probe's settings by no more than its tap's copy lag, and has no copy of its own, is among the `repeats` (`copies_across_changes.cpp`).

**Cost.** None for a tap that makes no copies.

**Test.** `tests/finds/copies/apply_changes_sampling.py`.

**Rejected.** Widening `excuse_other_settings` would end the loss, but leave the double count and the short delays.
