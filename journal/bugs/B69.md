# B69: small gaps in what streams, exports and rankings give

State: fixed, but for the limits below.

The project's own reading and model testers found them.

| Gap | State |
|---|---|
| A stream with no window lacks the backlog that was waiting | Fixed. The cursor carries the oldest open second apart from its start, and that applies once the reader has a place in the chains. An older follower drops that part, and gets what it did before. `test_stream_misses_nothing.py` |
| The stream lacks the unseen share for a tunnel's first 10 s | Fixed. The shared follower takes it from the `egress` rows of each new block, at no further query. A reader of flows costs one query of paths a page. `test_stream_misses_nothing.py` |
| `report` exits 0 with `unavailable` set | It exits 1 if results are out of reach. What is awaited or gone is named in the report, whose lines are then `inconclusive`. |
| A follower may repeat a page after a crash, and UDP may drop rows | No fix: [K60](K60.md) |
| Rankings see a spike up to 3 s late, and the console no burst under 0.3% of its row | Within the promises: [K58](K58.md) |
