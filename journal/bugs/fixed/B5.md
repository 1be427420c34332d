# B5: A replay into time that was closed exited with 0

State: fixed. The rows themselves have [no fix](../K13.md).

From the project's own list. A script that replayed a capture too late saw success, and only the probe's log said that batches counted in no row.

**Fix.** A probe that reads a file exits with 1 if any batch that it had sent only once came too late. A batch that is sent again, after a failover or a restart, may have counted the first time.

**Cost.** Scripts that replay overlapping files now fail.

**Test.** `test_a_capture_of_time_that_is_closed_fails`.
