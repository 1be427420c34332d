# outlets-6: `export` left out seconds that were not final, and exited 0

State: fixed.

A model tester found it, on real processes of 0.7.0. A period that had just ended lacked its last second. With `--step` and no etcd it lacked everything (sums-10).

**Cause.** The command went by the rows alone. The youngest seconds have none, and a sum that awaits a commit looks like one in which no probe ran. Tests exported only finished captures.

**Fix.** It reads the status first. A sum that reaches past `oldest_unfinished` is awaited, and so is a period that ends in young, unfinished seconds.

**Test.** `test_it_fails_while_the_period_is_unfinished_though_no_row_waits`.

**Cost.** One more request. `oldest_unfinished` is of all paths, so another path's dead probe also fails an export of young seconds, or of sums that are provisional for good.

**Left.** `paths` and `flows` still show no row for a second that ended under a second ago.
