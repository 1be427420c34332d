# With no time daemon, each restart waited a minute

State: fixed.

A model tester found it by reading systemd's source. It was not run, and nor was the fix: no test has a booted systemd.

**Cause.** `time-sync-sojourn.service` failed once it gave up. systemd starts a failed unit again for each unit that wants it, so a probe that had crashed stayed blind for another 60 s.

**Fix.** Giving up counts as success, so the unit stays active until the next boot.

**Cost.** The unit no longer shows as failed. Its log still says that the clock was not synchronized.

**Test.** `test_the_wait_for_a_clock_that_never_comes_is_not_repeated_at_each_restart`, which only reads the unit.
