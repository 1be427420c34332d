# fresh5-2: after a restore onto other names, one surviving old collector keeps every probe from the new cluster

State: open.

A model tester found it, on real processes. It is a regression of [keeper-4](keeper-4.md)'s fix. The probes stay on the old collector, which refuses every report, though they were restarted with only the new ones.
Nothing turns final until 60 s after it is stopped. The probes spool meanwhile.

**Cause.** `follow_orders` puts off dialling unlisted collectors whenever the active one is in the saved directory. Only an acknowledgement should.

No fix has been tried.

**Test.** `test_fresh5_2_a_probe_leaves_an_old_collector_that_refuses_everything`.
