# screens-4: the Overview's Leg and Transit views divide a path's loss by its number of steps

State: fixed.

A model tester found it, and read the cause in the code.

Plain use. P178, P65.
- **Trigger.** A path passes two hubs. One leg is out, or one transit, or one leg loses 2.1%.
- **Expected.** A figure that is true of the worst step or of the path: 100%, or 2.1%.
- **Got.** "33.3% (3,203 of 9,609 samples), range exact" for the leg, though only 3,203 packets were sent, and 50% for the transit. The 2.1% reads 0.696%, so the tile
  "Paths losing over 1%" leaves it out. It is so in the matrix and Worst paths, at every length. With one hub it is 50%.
- **Correction.** Transit and the tile have it too, and the sum is the API's.
- **Cause.** `src/api/views.cpp:319` adds all rows of a direction. That suits carriers side by side, and not steps in series. docs/api.md does say that counts are summed.
- **Rule.** Rows are added only if they count different packets.
- **Elsewhere.** The matrix's `total`, and sums-8.

**Fix.** A cell of legs or transits adds the rows that begin at one site, and gives the step that lost the most. The total adds the cells.

**Test.** `Routes.GiveTheWorstStepInAMatrixOfLegs`, and the script screens-4.

`tests/rig/check_record.py` had the same mistake, and asked for the sum of all steps. It now asks for exactly the worst step's counts.
