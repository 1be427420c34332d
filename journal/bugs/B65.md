# B65: an incident that is over can still change

State: open.

Model testers found it: see [incidents-in-flux](incidents-in-flux.md) and [fresh12-4](fresh12-4.md).

**Shows.** 5% loss for 10 s is listed, and is not `ongoing`. Five minutes of 3% loss follow, and the incident is gone. Two collectors' lists can also differ for up to 6 s, since each keeps its own for that long.

**Cause.** A path's usual loss is learnt from the whole hour, later seconds too.

**Why it stays.** No fix was built. Learning only from earlier hours would list a new path's steady loss, and would change the episodes that roll-ups have stored. Rows and the lines of reports do not change.

**Test.** `test_b65_an_incident_that_is_over_stays_as_it_was`, in `tests/known/test_open_reports.py`.
