# screens-1: a green 0% for a period that a probe did not wholly measure

State: fixed.

A model tester found it, and read the cause in the code.

One ordinary fault. P132, P6. It was reported twice before, and mended only for the Overview and for periods wholly after a death.
- **Trigger.** The source's hand-off is killed, paused or blind, or a hub's is killed. Its carrier then loses 30% for 5 s. The period begins before the fault.
- **Expected.** "not yet known" or "not known", as the Overview says.
- **Got.** "0% (0 of 1,858 packets), range 0% to 0.207%", in green, under "over the whole period". It is so in the path's route and legs, By class, Flows and the flow's
  page, from 1 min to 30 days, live or held. So is a chart's point that spans the fault. For a period wholly after the fault, By class drops that probe's rows without a word.
- **Corrections.** It also holds for a blind tap, where the 0% is final and stays. The page is not silent: it has a notice, and the figure has a tag
  "provisional" or "partly unknown", except in By class. Flows is right for a hub's leg, where it adds "only 10:43:57 to 10:44:40".
- **Cause.** `data/figures.ts:97` and `:104` rely on `uncounted`, which only the matrix's cells get (`data/paths.ts:50`). Rows have what is needed: `waiting_for`
  and `blind_seconds`, as `src/api/views.cpp:142` uses them. `parts/classes.tsx:27` drops rows with `sent` 0.
- **Rule.** A figure is shown as healthy only if it covers the period shown, on every screen.
- **Elsewhere.** Mend screens-9 first, or this fix will blank these screens for every traceroute.

**Fix.** Every row that a screen shows passes through `data/coverage.ts`. See [the design](../../figures-and-coverage.md).

**Cost.** Flows asks for the sums of its paths too, once for each source site that it lists.

**Test.** `tests/system/test_console_coverage.py`, and the script screens-1.
