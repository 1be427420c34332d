# B110: rows are late once a lost majority is back

State: open. No fix has been tried.

Found by the project's own runs of `majority-lost`, on a busy machine.

**Now.** One run at b2c32a82, with up to three other cases beside it on 32 cores, had right answers. Ten groups were late, and sites were live again in 6.1 s. The cause was not traced.

**Test.** `test_b110_*` in `tests/known/test_lateness.py`, with `REHEARSE=1`.
