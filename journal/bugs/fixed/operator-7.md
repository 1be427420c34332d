# operator-7: `up` failed after it was interrupted while it rebuilt etcd

State: fixed.

A model tester found it, on real processes. The next `up` waited 120 s and asked for a `recover` that could not be given without
`cluster.json`.

**Cause.** `up` took etcd for lost only if its folders were empty.

**Fix.** It runs `recover` whenever a collector that is not ready asks for it. It also applies its file to a restored folder, which the
tester saw it leave out.

The new test then failed once, with a second cause. etcd was killed between creating its log and writing the members to it, and started
again with no members, for ever. `sojourn etcd` now treats a log with no entry as an empty folder.

**Tests.** `test_up_finishes_a_rebuilding_of_etcd_that_was_interrupted`, `test_up_resumes_after_etcd_was_stopped_before_it_had_logged_its_members`.
