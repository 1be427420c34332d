# B155: a second is late after a restore

State: no longer shows. Nothing was aimed at it, so its seeds may only have shifted.

Found by the project's own simulation, on an earlier build: `restore` seeds 120000943 and 120000258 took 14 to 27 s.

**Now.** Both pass at b2c32a82. Nor was any of the 400 fresh seeds from 480000001 late. The last 340 of them ran with [a trial in the probe](courier-6.md).
Two of the 400, 480000019 and 480000149, broke `final_stays`, which is another bug.

**Test.** `simulate --mode restore` checks the time of every seed.
