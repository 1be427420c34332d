# K62: A flow whose first 72 bytes never change is sampled wholly or not at all

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. A flow whose first 72 bytes never change is sampled wholly or not at all.

Selection would have to hash bytes that not every tap holds, or a checksum that a sender's tap sees unfinished. It would also change every digest. No fix was tried.

**Test of what is open.** `test_k62_a_flow_whose_packets_begin_alike_is_sampled_like_any`.
