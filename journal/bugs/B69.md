# B69: small gaps in what streams, exports and rankings give

State: open.

The project's own reading and model testers found them.

| Gap | State |
|---|---|
| A stream with no window lacks the backlog that was waiting | Open. Its window goes by the rows' time, and `start` is the way round. Beginning at the chains' tips was weighed and not built: a follower of 0.7.0 makes its first cursor from the time alone, and would be sent every row since the oldest open second. `test_b69_a_stream_with_no_window_has_the_backlog_that_was_waiting`, in `tests/known/test_open_reports.py`, is expected to fail. |
| The stream lacks the unseen share for a tunnel's first 10 s | Open: [K54](K54.md). The share is taken before a reader begins to wait, and a fresh one would cost a query for each commit. `test_b69_the_stream_gives_a_new_tunnels_share_with_the_rows_of_its_time`, in `tests/known/test_readers_left.py`, is expected to fail. |
| `report` exits 0 with `unavailable` set | It exits 1 if results are out of reach. What is awaited or gone is named in the report, whose lines are then `inconclusive`. |
| A follower may repeat a page after a crash, and UDP may drop rows | No fix: [K60](K60.md) |
| Rankings see a spike up to 3 s late, and the console no burst under 0.3% of its row | Within the promises: [K58](K58.md) |
