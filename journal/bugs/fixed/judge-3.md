# judge-3: a dead edge probe kept an incident of `wan` ongoing, where the far site had no hand-off

State: fixed.

A model tester found it, on real processes. It was a regression of the second try at [fresh8-3](fresh8-3.md).

**Cause.** The rule wanted hand-offs at both sites, and counted retired ones.

**Fix.** It asks for the probes that `wan` runs between: a site's hand-offs, or else its edges. Retired ones hold up nothing.

**Test.** `Routes.CallAnIncidentOfWanOverOnceTheOutermostProbesHaveReported`.
