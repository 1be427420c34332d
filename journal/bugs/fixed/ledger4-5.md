# ledger4-5: such a probe also read no frame for 30 s

State: fixed.

A model tester found it beside [ledger4-3](ledger4-3.md): 28 of 33 seconds were `capture_drops`.

**Cause.** The probe waited for each name's look-up before it began to capture.

**Fix.** It starts from the saved addresses, and looks those names up meanwhile. It still waits for a name that has never resolved.

**Test.** `ProbeTest.LeavesOutTheTrafficOfACollectorThatGoesByName`.
