# B25: Web polls that a router answers read as loss

State: open for web polls, and a limit for the rest.

A model's review found that the two truths have the same reports, but not the same captures.

**Cause.** Every answer has the same bytes, so sampling passes over all, and a batch counts frames from a web port only by subnet. Counting them by host would put every web server in the batch. No fix was tried.

**Test.** `test_b25_*` in `tests/known/test_overruled_signs.py`. The other cases give the same captures (`SecondTruth.*`, `tests/system/test_leaky_taps.py`).
