# B112: a probe stays too long with a collector that stalls in a slow spell

State: open. No fix has been tried. [K80](K80.md) has the earlier work, and the two stalls that were never explained.

Recorded from the project's own runs and reading.

**Shows.** All collectors take 9 s to save, for 20 to 60 s. Then two recover, and the probe's own hangs. Its live reports are held for 11 to 25 s.

**Cause.** The patience for receipts doubles with each collector that is left, up to 32 s, so that a slow cluster is not sent everything again. Only prompt receipts shorten it, and a collector that hangs gives none.

**Test.** `test_b112_*` in `tests/known/test_lateness.py`.
