# B19: A leak that only an absent third site would show reads as loss

State: open.

The project's own tests found it. A verdict reads only its two sites, and a review stops waiting for a third.

**Why it stays.** The other choice is to call all loss into a site unknown while any third site is cut off, which is when loss matters most. No fix was tried.

**Test.** `test_b19_*` in `tests/known/test_overruled_signs.py`. B20's second half, a loss wait that ends before the notice comes, is the same choice: `test_b20_*` in `tests/known/test_left_at_taps.py`.
