# office-10: An outage on a path from Blue to Red was put on Blue alone

State: fixed.

A model tester found it. Red's window counted as a breach, and Blue's report for the outage's time convicted Blue.

**Cause.** A second in which nothing arrived names only the sender's carrier, if the far site has that too. Reports went by each second's names.

**Fix.** A report looks at the nearest deliveries around each window, and around a period in which nothing arrived. Its first form caused [paper-1](paper-1.md) and [paper-2](paper-2.md).

**Rejected.** Naming all the far site's carriers in such rows. No outage between two sites with two carriers would be either's.

**Cost.** More queries, only where a path was dead throughout or a window meets a crossing.

**Test.** `test_an_outage_on_a_path_from_blue_to_red_is_not_blues_alone`.
