# operator-7: `up` failed after it was interrupted while it rebuilt etcd

State: fixed.

A model tester found it, on real processes. The next `up` waited 120 s and asked for a `recover` that could not be given without
`cluster.json`.

**Cause.** `up` took etcd for lost only if its folders were empty.

**Fix.** It runs `recover` whenever a collector that is not ready asks for it. It also applies its file to a restored folder, which the
tester saw it leave out.

**Test.** `test_up_finishes_a_rebuilding_of_etcd_that_was_interrupted`.
