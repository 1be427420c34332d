# late-accounts: After a restore with etcd surviving, some rows stayed provisional with a clean status

State: fixed, from level 2.

A model tester left it as a lead. A seeded test then cut probes off at random around the loss and `recover`, and about a third of its runs ended with seconds that did not turn final.

**Cause.** `recover` gave up only the lost reports that it could see: those of probes that it heard, before their backlogs, and only if some row was waiting already. Any other was waited for, for 6 hours.

**Fix.** `recover` lists every probe in the charter, with the time. As each is heard, one collector gives up what that probe saw acknowledged before then and nobody holds. A probe leaves the list once it owes nothing older.

**Failed attempt.** Listing only the probes that were away, and giving up only what rows waited for, still failed about one seed in ten. A report that is lost is needed only once the other end's has come.

**Cost.** Two more changes of the charter for each `recover`. At level 1 it must be run again once the probes are back, and says so.

**Why the checks missed it.** The simulation's restores lose etcd too, and then floors stand in for this.

**Test.** `EtcdSurvives.*`. Its first 120 seeds pass.
