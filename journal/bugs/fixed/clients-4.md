# clients-4: a carrier's total counted unseen packets again for each watch

State: fixed.

Found by a model tester. The total added those of watch lines to their paths'. It now takes only the paths'.

Test: `SlaReport.AWatchAddsNothingToItsCarriersTotal`.
