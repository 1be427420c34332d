# screens-8: four screens give a WAN that a tunnel bypasses as healthy or idle, without a word

State: fixed.

A model tester found it, and read the cause in the code.

Plain use. P110, P132.
- **Trigger.** A quarter of north → ops goes into IPsec between edge and hand-off. The API gives that share as `unseen`, and the network's loss as 0% to 12.5%.
- **Expected.** No plain figure, or a note. The matrix's cell, and the path's page under WAN, have one.
- **Got.** The Loss tile says "0%". The path's page under End to end has a green WAN box, "0%, range 0% to 0.0536%". Flows in WAN lists 18 flows at 0%. A tunnelled flow's page says "no samples" for the WAN.
  None gives the unseen share.
- **Cause.** `views/overview.tsx:35` ignores the total's `loss_high` and the cells' `unseen`. `views/path.tsx:123` shows the note under one segment, but the route under all.
  `views/flows.tsx:107` looks at `unseen` only if the list is empty, and `views/flow.tsx` never does.
- **Rule.** Every figure about `wan` goes with its unseen share.

**Fix.** The sums of a path's WAN and the matrix's total carry the unseen share, and the path's page, Flows and a flow's page all give the notice.

**Test.** `tests/system/test_console_coverage.py`, and the script screens-8.
