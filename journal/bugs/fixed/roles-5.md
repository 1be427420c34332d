# roles-5: `verify` refuses the true CSV report of a carrier named `'-Blue, Inc`

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** other promise, low (docs/results.md#proving-a-report). It takes an unlikely name: `'`, then one of `=+-@`, and a comma, semicolon or quote.
- **Expected:** it passes, as the JSON does. **Got:** exit 1, no probe has the carrier "-Blue, Inc".
- **Repeats:** 3 of 3. The control passes.
- **Cause (read):** `csv_cell` (src/results/row_text.cpp:154) gives both names one cell, and `cells_in` (src/reports/proof/claims.cpp) drops the apostrophe.
- **Rule:** two names never share a cell.
- **Elsewhere:** names of sites and watches.

**Fix.** A text that begins with apostrophes and then a sign of a formula gets one more, and `verify` takes one off.

**Test.** The script roles-5.
