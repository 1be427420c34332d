# warden-6: A file that never came into force threw a cut-off probe's backlog away

State: fixed.

Found by a model tester. All 50 spooled rows were `retired`.

**Cause and fix.** A probe counted as removed once the newest version lacked it. Now the version in force must lack it too. Retention likewise goes by the version in force.

**Test.** `Keeping.AVersionThatIsTakenBackInTimeGivesUpNoProbe`.
