# fresh8-3: A dead edge probe kept a finished incident of `wan` ongoing

State: fixed.

A model tester found it. It was a regression of [incidents-in-flux](incidents-in-flux.md)'s fix.

**Fix.** A lane that waits only for edges holds up no incident of `wan`, if both sites have hand-offs and those have reported well past its end. [judge-3](judge-3.md) widened that.

**First try.** It did not look at the hand-offs. On real processes, an outage that went on was then called over if its site had only an edge, or if the hand-off died 2 s after the edge.

**Test.** `Routes.CallNoIncidentOverWhileTheSecondsAfterItAreNotFinal`.
