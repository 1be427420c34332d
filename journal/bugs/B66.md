# B66: five cases in which a report cannot show a real breach

State: open.

Model testers found them: see [desk-11](fixed/desk-11.md), [paper-3](fixed/paper-3.md), [fresh8-7](fresh8-7.md) and [windows in doubt](../windows-in-doubt.md).

| Case | State | Test |
|---|---|---|
| One packet by another carrier makes a path shared | Open. Rows do not count the packets that crossed, and a lost one may have gone either way. | `test_b66_one_packet_by_another_carrier_hides_no_breach` |
| Only one part's 99th percentile of a changed watch is over the limit | Open. The parts' rows carry no histograms to add. | `test_b66_a_changed_watch_is_breached_if_a_tenth_of_one_half_was_slow` |
| A carrier died in its window, and traffic stayed away | No fix. A dead circuit that nobody tries gives a sound one's captures. | `test_a_dead_circuit_that_traffic_keeps_off_gives_a_standbys_captures` |
| A circuit's first traffic came over from another carrier | No fix, for the same reason | The same |
| One stray puts a window's trouble in doubt | No fix. No capture shows which way a lost packet went. | `test_no_capture_shows_which_way_a_lost_packet_was_sent` |

The first two are `inconclusive`, and never `met`. Each needs more in the stored rows or the evidence, and no fix was built. Their tests are in `tests/known/test_open_reports.py`.
