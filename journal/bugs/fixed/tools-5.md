# tools-5: `plan` passed a thin link on which the probe shed at half the planned load

State: fixed.

Found by a model tester, with 40 sites, one probe on 20 Mb/s and 390 steady flows. `plan` passed up to 24,650 packets/s, and the probe shed in every second at half of that.

**Cause.** It counted one header for each batch and nothing for each lane. It also took a thin link's heavy headers off the size of a record, though the budget had already paid for them.

**Fix.** It counts slices, runs, places and witnesses, for traffic that is spread evenly over all other sites. It now passes 6,768 packets/s there.

**Cost.** It errs on the safe side. In simulated time, on 80 and 400 Mb/s with 2 to 201 sites, shedding began at 1.1 to 1.5 times the most that it passes, and on 30 Mb/s at twice or more.
The default record's size already holds the reference load's lanes, so there it reads 7% high and advises 1 in 16, where it said 1 in 8.

**Test.** `PlannedLoad.IsNotShedThoughItIsSpreadOverManyLanes`.
