# B149: legs never turn final after a stall

State: the rows that never turned final no longer show. The wait that remains is [B151](B151.md).

Found by the project's own runs, and [mended from reading the code](../stalls.md#rows-that-never-turn-final).

**Now.** `bench/brief.py --stall` runs a whole stall, of the collectors alone. In one run at b2c32a82, at 100 sites of the backbone load, every row turned final and was right.
Why old seconds once counted as unscouted again was not looked into.

**Test.** `test_a_load_beyond_the_reference_*[b149-b151]` in `tests/known/test_lateness.py`, with `REHEARSE=1`.
