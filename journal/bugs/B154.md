# B154: one overloaded trio thins every lane

State: open. No fix has been tried.

Recorded from the project's own simulation ([the first thinning](../first-thinning.md)).

**Cause.** A collector's request to sample less goes to every probe, for all its lanes. It is made only once the lag has grown for 10 s, so that a backlog costs no samples.

**Test.** `test_b154_*` in `tests/known/test_lateness.py`, with `REHEARSE=1`. It holds three of six collectors to one core. **It has not been run.**
