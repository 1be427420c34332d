# record-5: a reader of minutes closed the time that restarted streams were spooling

State: fixed.

A model tester found it, on real processes. All streams ended, and their probes restarted out of reach. Anybody asked for `step=60`, as the console does.
The next 13 s turned final with no row, and what the probes had spooled in them was acknowledged and dropped. With no reader, one second was lost if the last batch ended on a second's boundary.

**Cause.** When all streams end, the endings close what the last seconds read ([history-7](history-7.md)). The seconds in that reach then counted as idle, and idle seconds close for any reader of roll-ups.
That is meant for files. The second after the last batch also counted as one with a batch, by an error of one slot. With that mended the test still failed: a judge got the endings up to 200 ms before the second was taken off its agenda.

**Fix.** The end is news at once, and no reader closes the seconds after the last batch of a stream that may be back. They wait for its return, for `retire`, or for 6 hours.

**Cost.** A finished measurement's last minute used to turn final if it ended within 13 s of the minute's end. It now waits like any other.

**Test.** `Closing/StreamsEndingAt.OneSlotKeepWhatTheySpoolNextThoughMinutesAreRead`.
