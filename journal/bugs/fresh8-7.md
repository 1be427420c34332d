# fresh8-7: a carrier that died in its window is `inconclusive` while traffic stays on another

State: no broken promise.

A model tester found it after [auditor-9](fixed/auditor-9.md)'s fix. Red died in its window, and traffic came back to it 10 minutes after the window's end. Those minutes are suspect, where 0.5.0 called the line `met`.

Nothing shows that Red worked in them, and the manual says that only a delivery shows a path to be back. Nothing is charged to Red.
