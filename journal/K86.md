# K86: `test_mixes.py` is an expected failure for mixes 207, 277 and 279. It runs 10 mixes a core, so only the first 20 on two cores

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. `test_mixes.py` is an expected failure for mixes 207, 277 and 279. It runs 10 mixes a core, so only the first 20 on two cores. No known failing seed is among the unit test's 454. tests/system/test_mixes.py

No fix has been tried since.
