# B25: Web polls that a router answers read as loss

State: fixed for polls of any port, and a limit for the rest.

A model's review found that the two truths have the same reports, but not the same captures.

**Cause.** Every answer has the same bytes, so sampling passes over all, and a batch counts frames from a web port only by subnet. Counting them by host would put every web server in the batch.

**Fix.** From level 3 a slice lists the hosts that sent from a service's port, if the budget has room. See [a loss needs a control](../a-loss-needs-a-control.md).

**Test.** `test_polls_of_any_port_*` in `tests/system/test_devices_between.py`. The other cases give the same captures (`SecondTruth.*`, `tests/system/test_leaky_taps.py`).
