# fresh5-2: after a restore onto other names, one surviving old collector keeps every probe from the new cluster

State: fixed.

A model tester found it, on real processes. It is a regression of [keeper-4](keeper-4.md)'s fix. The probes stayed on the old collector, which refused every report, though they were restarted with only the new ones.

**Cause.** `follow_orders` put off dialling unlisted collectors whenever the active one was in the saved directory.

**Fix.** A listed collector holds a probe beyond its first minute only if the run's last acknowledgement came from a listed one.

**Rejected.** Counting only acknowledgements. A real cluster that has two collectors down or full disks for a minute would then lose its probes to a drill, and a restart beside a slow cluster would do so after 2 s.

**Cost.** Beside such a survivor the probes reach the new cluster a minute after their restart. One that was never restarted stays until the survivor is stopped, and spools.

**Tests.** `OrdersTest.AListedCollectorThatRefusesEverythingIsLeftForAGivenOne`, and `OrdersTest.AClusterThatHasSavedThisRunsReportsIsNotLeftWhileItAnswers` for the other side.
