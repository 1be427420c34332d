# K13: a capture that is replayed after its time was closed adds nothing

State: open.

Found by the project's own runs. Asking for rolled-up rows closes the minutes or hours around a replay. And of a second set of captures, one that starts over 30 s after the last can come too late.
The probe warns, and exits 0.

**Cause.** A file declares the time before and after it unknown, and nothing tells the cluster that another file for that time will follow.

**What was weighed.** No code was tried. Never closing such time would leave every replay's roll-ups and reports provisional, and a set in which one probe has no file would wait for `retire`. Reopening it would change final rows.
A longer pause only moves the limit. A fix needs the operator to say when a set is complete, which is a new command.

The captures themselves are not lost: `analyze` reads them, and so does a cluster that has not closed that time.

`tests/known/test_closed_time.py` shows it.
