# judge-1: two strays gave Blue's outage to Red's window, once senders had backed off

State: fixed.

A model tester found it, on real processes. It was a regression of [fresh8-4](fresh8-4.md)'s fix: an outage of 20 minutes left Blue's line `met`.

**Cause.** A minute had a say in a path's way if it was up for a fifth of its time. One whose only packet was a stray was up for all of it.

**Fix.** In or next to a troubled minute, ten samples or fewer have no say if they are under a twentieth of what the path last delivered in a minute. A thin path's few samples still have.

**Cost.** A path whose traffic falls that far as it changes its way keeps the old one until it has three calm minutes in a row.

**Tests.** `test_nor_do_strays_between_the_tries_of_senders_that_have_backed_off`, and for the other side `test_a_thin_path_changes_its_way_in_a_window_with_a_few_packets_a_minute`.
