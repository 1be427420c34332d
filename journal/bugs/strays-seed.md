# strays-seed: two strays among short flows hide a loss, so `sojourn scenarios` exits 1

State: no fix.

The named cases found it. At 1 in 16, seed 10 of `strays` leaves one real loss `inconclusive`. It is not rare: 11 of the first 60 seeds fall short, and 99.5% of their owed losses are found.

**Cause.** Two strays on the way back come from subnets that pass the far tap, on a lane where most flows have one sample. That is [K18](fixed/K18.md)'s sign of a leak, and the case is [lanes-14](lanes-14.md).

**Tried, and not kept.** The site has two taps, and neither saw the strays. Dropping the suspicion at such a site made all 60 seeds whole.
But where both taps miss the same packets, as behind one packet broker, all 10 such packets then read as lost. Those captures are the same as the strays', and false loss is the worse fault.

**Also found.** The tests of lanes-14's two truths, and of five other pairs, had been overwritten by mistake in 8885f1c9. They are back, and pass.

**Tests.** `test_strays_and_a_leak_of_both_taps_of_a_site_give_the_same_captures`. The seed is `test_strays_seed_two_strays_among_short_flows_hide_no_loss`, since the checker still owes that loss.
