# second-12: Any loss on a busy path hid a thin path's suspected outage

State: fixed.

A model tester found it, after [desk-2](desk-2.md) was called fixed. A suspected outage has no samples, so any loss could explain it.

**Fix.** It is weighed by the fewest packets that must have vanished: five for each 15 s. No cost.

**Test.** `Incidents.MildLossHidesNoSuspectedOutageOfAThinPath`.
