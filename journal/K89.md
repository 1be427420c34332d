# K89: Excuses wider than their second truths, left "because the product fails without": a leak with no telltale within 1 s (mix 3102209 is wrong at 2 s; 3102909 has 768 excused rows of false loss), the WAN's copies in `sent` (18 of 10,000), a tap's rare copies (8 of 10,000), and a moved subnet that its new home's taps do see

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. Excuses wider than their second truths, left "because the product fails without": a leak with no telltale within 1 s (mix 3102209 is wrong at 2 s; 3102909 has 768 excused rows of false loss), the WAN's copies in `sent` (18 of 10,000), a tap's rare copies (8 of 10,000), and a moved subnet that its new home's taps do see.

No fix has been tried since.
