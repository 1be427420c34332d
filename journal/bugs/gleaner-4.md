# gleaner-4: true clock files with a line a second are degraded (P71)

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

Stream probes, perfect clocks, lines good to 90 µs. With --long, 74 of 92 rows are degraded: the bound falls from 226 to
199 µs in 90 s. The release has 191 to 195, and none. Unlike plumb-4, this follows the manual's advice.
Likely cause: `Holdover::anchor` takes the worst of both neighbours, each carried at the rough rate's doubt.

**Test.** `tests/finds/gleaner/gleaner-4.py`.
