# up-late-witness: `up` on a folder that was put back did not run `recover` if the probes came after it was ready

State: fixed.

A model tester saw it once. It is the usual order, since `up` prints the probes' commands when it is ready. Nothing turned final until the operator read the status.

**Fix.** On a resumed folder `up` goes on looking, every 2 s, for as long as all the processes that it started are running. Once one has stopped, a rollback is somebody's doing, and is left to them.

**Test.** `test_up_recovers_when_a_probe_shows_only_later_that_the_folder_was_put_back`.
