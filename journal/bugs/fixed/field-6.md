# field-6: A few frames with wrong stamps were timed, a second outside the bound

State: fixed.

Found by a model tester. In a file whose seconds turn over 3 ms late, 9 of 30 rows had a maximum of 1,020,298 µs ± 20,185 for a true 20,300. Stamps 3 s off also gave false loss.

**Cause.** Any stamp within 30 s of its neighbours was believed, since files may be out of order.

**Fix.** `StrayFinder` looks for a short run that lies far from both its neighbours, which agree. A batch that keeps such a frame is untimed, and states the distance as axis error.
That showed an older mistake: a packet that left in a batch whose axis error is over 3.5 s could be lost. It is now `clock_uncertain`.

**Considered.** Giving the frame its neighbours' stamp. A frame of a second, quiet interface looks the same, and its stamp is true.

**Left.** For that reason stamps under 260 ms off are believed. `dumpcap` holds an interface's frames back for 250 ms.

**Test.** `test_a_frame_stamped_far_from_its_neighbours_is_neither_timed_nor_lost`.

**What is left is a limit.** `test_a_stamp_that_is_200_ms_early_looks_like_a_frame_that_its_writer_held_back` builds both truths, and their files are equal.
