# B19: A leak that only an absent third site would show reads as loss

State: fixed, with B20, but for the limits below.

The project's own tests found it. A verdict reads only its two sites, and a review stops waiting for a third.

**Fix.** Only a lane with no way back, into a site with one stage, rests on a third site. Its loss waits for the tap's review, and is unknown if that closed without the site to which the tap sends most. See [vouching](../vouching.md).

**Tests.** In `tests/system/test_leaky_taps.py`, those that name a third or fourth site, and for B20 `test_a_short_loss_wait_misses_no_leak_that_analyze_allows_for`.

**The rest.** A VLAN that only a lesser lane showed to be unmirrored gave 450 false losses of 1,600 while that lane's site was away. That is now unknown, and so is a leak beside a way back that is down: see [vouching](../vouching.md#what-an-absent-site-might-have-shown).

**Limits.** Each has the same captures as plain loss, as far as they are present. Tests are in `test_leaky_taps.py` and `test_unchecked_leaks.py`.

- A leak over 2 s before its first stranger.
- A filter of one host or port, or of a whole lane, that only an absent site would show.
- A leak that spares a thin lane's few answers, and that only an absent site would show.
