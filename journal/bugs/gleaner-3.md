# gleaner-3: widening a watch makes a complete answer fail

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

After 7000 becomes 7000-7001, `flows --watch` for earlier time prints the same rows, but exits 1 as incomplete.
The warning's "until second" is the query's end, not the edit. Cause: ba58a36f tests `then != newest`, not containment.

**Test.** `tests/finds/gleaner/gleaner-3.py`.
