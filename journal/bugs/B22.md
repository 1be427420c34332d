# B22: Edits too rare to be sampled read as loss

State: open for rare edits, and a limit for the rest.

A model's review found that the test of two truths adds a stray for each lost packet, so plain loss would give other captures.

**Cause.** The far tap samples the edited packets independently, and may keep none. Only the lane's packet counts show them, and a busy lane's counts blur by more than one packet in 400. Heeding those counts would hide sparse real loss whenever a queue ebbs, which `test_blurred_counts_hide_no_loss` forbids. No other fix was tried.

**Test.** `test_b22_*` in `tests/known/test_overruled_signs.py`. A relay of a whole lane and a feed that stops do give the same captures (`tests/system/test_two_truths.py`, `test_cover_limits.py`).
