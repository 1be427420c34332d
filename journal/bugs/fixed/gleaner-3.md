# gleaner-3: widening a watch makes a complete answer fail

State: fixed.

A model tester found it, and read the cause in the code.

After 7000 becomes 7000-7001, `flows --watch` for earlier time prints the same rows, but exits 1 as incomplete.
The warning's "until second" is the query's end, not the edit. Cause: ba58a36f tests `then != newest`, not containment.

**Fix.** Time is named only if the watch then had a filter that lies in none of today's. The text gives the second of the edit.

**Left.** A range that is split into a list of its parts is still named.

**Test.** `Routes.NameTheTimeBeforeAWatchWasNarrowedButNotBeforeItWasWidened`, and the script gleaner-3.
