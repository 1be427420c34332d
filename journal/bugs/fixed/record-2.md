# record-2: A stray packet or a failover made a carrier's window count as a breach

State: fixed.

A model tester found it. It came from [paper-1](paper-1.md)'s fix, which took a window out only if all that arrived around it came by its carrier.

**Fix.** Where both ways were taken, the report reads the minutes. The window is left out if most of the three before it, and before each outage in it, ended wholly on its carrier. What comes after a failure does not count.

**Cost.** One more query for such a window. A path that changed its way in the last 90 s before it failed goes by its former way.

**Test.** `test_a_window_takes_the_paths_that_ended_on_its_carrier_whatever_came_after`.
