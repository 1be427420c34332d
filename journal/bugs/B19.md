# B19: A leak that only an absent third site would show reads as loss

State: fixed in part, with B20.

The project's own tests found it. A verdict reads only its two sites, and a review stops waiting for a third.

**Fix.** Only a lane with no way back, into a site with one stage, rests on a third site. Its loss waits for the tap's review, and is unknown if that closed without the site to which the tap sends most. See [vouching](../vouching.md).

**Tests.** In `tests/system/test_leaky_taps.py`, those that name a third or fourth site, and for B20 `test_a_short_loss_wait_misses_no_leak_that_analyze_allows_for`.

**Left.** A leak over 2 s before its first stranger has the same captures as loss and then a leak.
A leak that only a lesser lane shows is false loss while that lane's site is away: 450 of 1,600 packets in `test_b19_*` of `tests/known/test_unchecked_leaks.py`, and none with that site's capture.
