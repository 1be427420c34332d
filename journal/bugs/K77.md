# K77: 10 s, case `ten-sites`, the brief's own 30 s outage

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. 10 s, case `ten-sites`, the brief's own 30 s outage: 9.6 s at 90a884b, and up to 38 s in 3 of 10 runs of other builds. Live again in 5.6 s against 5.

Part of `served_late` was the checker's own time ([K78](K78.md)), and [K63](fixed/K63.md) is mended. At 277cb644 on one machine: with four cores for each collector, live seconds took at most 4.6 s, but the backlog 65 s against 60. With five, which left the rig short ([crowded-rehearsal](crowded-rehearsal.md)),
they took 7.9 s and 58 s, and 42 groups were `served_late`. With 24 sites and four cores, at 1f826ecb, no limit was broken.

**Test.** `test_k75_to_k82_faults_at_the_reference_load_keep_to_10_s_and_1_gib`, only with `REHEARSE=1`.
