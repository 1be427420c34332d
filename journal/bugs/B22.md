# B22: Edits too rare to be sampled read as loss

State: fixed where the two taps' counts compare. The rest is a limit, since its fix does not fit the 1%.

A model's review found that the test of two truths adds a stray for each lost packet, so plain loss would give other captures.

**Cause.** The far tap samples the edited packets independently, and may keep none. Only the lane's packet counts show them, and a busy lane's counts blur by more than one packet in 400. Heeding those counts would hide sparse real loss whenever a queue ebbs, which `test_blurred_counts_hide_no_loss` forbids.

**Fix.** Each record has its [ordinal](../ordinals.md), for 0.8 bytes. A missing sample is unknown if the far tap lacks no packet around it.

**Left.** An edit still reads as loss where most packets overtake others or some are copied, where one probe's packets spread over several, where a real loss lies between the same two samples, and in a slice that was shed.

Only a list of every packet at both taps ends those. It [was built](../specimens.md#listing-every-packet), and takes 85 Mb/s of the reference load's 20.

**Tests.** `tests/system/test_rare_edits.py`, and for what is left `tests/known/test_uncounted_edits.py`. A relay of a whole lane and a feed that stops do give the same captures (`tests/system/test_two_truths.py`, `test_cover_limits.py`).
