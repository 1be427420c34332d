# history-1: a path with both ends late passed for no traffic

State: fixed.

Found by a model tester. No batch opened those seconds, so nothing showed or named them.

Fix: an answer names each direction with a second that its sending probes have not accounted for, 1.8 s after its end, unless it has a row. Once one has been that late, the next are named as soon as rows are due: a checker found them bare for a moment while all probes changed collector. Only those lines of a report turn inconclusive.

Cost: while a probe is late, answers name its idle paths, and `paths` then exits 1.

Tests: `Silences.APathIsNamedWhileBothOfItsEndsAreLate` and `Silences.ItsNewestSecondIsNamedAsSoonAsRowsAreDue`.
