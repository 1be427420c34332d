# Blind rows before a probe's first frame

**Problem.** On a busy machine, captures replayed through streams sometimes gave more rows than `analyze`. One failed run had the
right 32 path rows and 2 more: final, blind, with `not_capturing`, in the second before the last probe's first frame.

**Cause.** A probe's first report is a gap from the start of the axis to its first batch. Collectors expect a probe to see from the end
of that gap, or from the start of any other. A stream that is read faster than it is sent has a backlog, whose newest 14 s go backwards,
a slot at a time. Where those reached into the opening gap, the spool cut it into single slots. Until the rest came, they looked like an
outage of a probe that had already begun, and a second that was judged meanwhile kept its blind rows. A live probe whose first contact
came late sent the same pieces: 22 of them after 12 s.

| Option | Why not, or why |
|---|---|
| Collectors count only from the first batch | Batches are deleted once their seconds are final, and the oldest come last, so a real outage could lose its rows. |
| The outbox asks for the whole range of gaps | It knows only the union of its gaps, which can span spool files, and one of those may fail to read. |
| The spool never cuts the start off the opening gap (kept, and the only one built) | It has the report itself in hand. The order of sending and the formats stay as they are. |

**Result.** Runs that failed, on a busy machine:

| Replay of four streams, one after another | Before | After |
|---|---|---|
| The system test as it is | 1 of 55 | 0 of 68 |
| The last probe is stopped for 250 ms after each 1 ms of running, for up to 20 s. Any blind row fails. | 9 of 12 | 0 of 14 |

`UplinkTest.TheGapBeforeTheFirstBatchGoesWholeThoughTheBacklogGoesBackwards` checks the cure in simulated time.
