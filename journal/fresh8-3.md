# fresh8-3: A dead edge probe kept a finished incident of `wan` ongoing

State: fixed.

A model tester found it. It was a regression of [incidents-in-flux](incidents-in-flux.md)'s fix.

**Fix.** A lane that waits only for edges holds up no incident of `wan`.

**Test.** `Routes.CallNoIncidentOverWhileTheSecondsAfterItAreNotFinal`.
