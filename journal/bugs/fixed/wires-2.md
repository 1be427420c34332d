# wires-2: `apply` made a probe forget that a mirror's session was silent

State: fixed.

Found by a model tester. The rest of the silence was 100% loss.

**Cause.** Each version of the network file had a new sampler, which knew nothing of the tap.

**Fix.** All of a probe's samplers share what is known of mirrors and of fragments. A restart still forgets it.

**Test.** `BlindSpots.NewSettingsForgetNoSession`.
