# chaos-7: A `delay` incident's `sent` is a guess that keeps changing, and its `lost` is always 0

State: fixed.

A model tester found it, and read the cause in the code.

- **Wrong answer, small. Plain use.** P129; docs/incidents.md ("samples on all of the paths").
- **Got:** a finished incident had 20,224 sent and 0 lost, and 22 s later 13,950. Its final rows have 15,069 and 28. Another had 16,212, of 61,017. So collectors differ long after B65's 6 s.
- **Repeats:** 2 of 2, and in two load runs.
- **Cause (read):** src/results/episodes/added_delay.cpp:111 takes a share of the minute's volume.
- **Rule:** count them from the rows, or give null.

**Fix.** Both counts are null for `delay`, and for `bad_clock`, which guessed in the same way. Hours keep no counts from which to take them.

**Test.** `Incidents.OfDelayHaveNoCounts`, and the script chaos-7.
