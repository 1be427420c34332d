# K80: 10 s, unexplained

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. 10 s, unexplained: one `kill` at 5cf8381 took 55 s, and one probe's reports once stalled for 34 s. The patience for receipts still doubles to 32 s. A reader waited 10.8 s in `stolen-cpu` at ff458aa.

**Mended in part.** The patience returns to 1 s once live reports have been acknowledged promptly for 3 s. After a slow spell, one stall held them for 17.1 s, and now for under 2
(`UplinkTest.LeavesAStalledCollectorPromptlySoonAfterASlowSpell`). A stall during such a spell can still wait 32 s. The 55 s and the 34 s were not reproduced.

**A lossy link.** With 22% loss at one collector's machine, nine spells in three runs delayed the healthy ones by at most 8.3 s. The lossy one keeps going in and out of reach. The 11 s that a model tester saw did not recur, and no fix was tried.

**Test.** `test_k75_to_k82_faults_at_the_reference_load_keep_to_10_s_and_1_gib`, only with `REHEARSE=1`. None of its cases is known to give the unexplained stalls.
