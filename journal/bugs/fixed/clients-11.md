# clients-11: Two collectors' disks failed, nothing turned final, and no alert fired

State: fixed.

Found by a model tester.

**Cause.** Any probe's backlog excused lateness, and a cluster that acknowledges nothing gives every probe one.

**Fix.** A backlog excuses it only while it shrinks, or while some other probe has none.

**Left.** One collector that is up and not ready raises no alert while the others keep results in time.

**Test.** "backlogs that grow at every probe do not excuse late results", in `deploy/prometheus/rules_test.yml`.
