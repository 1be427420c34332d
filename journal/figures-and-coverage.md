# One place decides whether a figure covers its period

**Problem.** Model testers found a green 0% for unmeasured time in three releases. A dead or blind probe counts nothing, so the counts that remain look clean.
Each fix gave one screen a flag, and the next tester found another screen. Of 0.7.0 they reported nine such finds (screens-1, -2, -5, -8, -10, -12, flows-1, -3, -4).

| Option | Outcome |
|---|---|
| The API marks each row | Not built. Rows of flows and classes keep no blind time, so each such query would read its paths too, and a final row may not gain a field. |
| Any tag or notice hides the figure | Not built. A sum that reaches back before the first probe is provisional for good, and one traceroute gives a tag. |
| The console joins each row to its path's row | Chosen |

**Design.** `data/coverage.ts` gives a row a gap if its entry probe is awaited, was blind for over 0.3% of its active time, or an omission names its lane and time.
Flows and classes take the gap of their path's row. `lossShare` and `bitRate` are the only ways to a figure. The first gives no quiet share for a row with a gap, and the second no rate.
A notable loss is always shown, so a gap hides no outage.

**What failed.** The first build forgot the unseen share on Flows, which screens-8 showed.

**Cost.** Flows makes one more request for each source site that it lists. A short period that takes in a probe's ragged first second reads "not known", as the matrix's cell already did.
