# K16: 34 of 30,000 fresh mixes have a wrong row

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. 34 of 30,000 fresh mixes have a wrong row: false loss 11 (6 with a leaky tap), missed loss 4, false duplicates 5, counted twice 1, short count 3, missing row 1, extra row 1, untrue reason 6, and K39. Their numbers and causes are not recorded. `mix.py m 30000 --first 3300000`, at 90a884b.

No fix has been tried since.
