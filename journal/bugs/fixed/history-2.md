# history-2: recent seconds were left out around a collector's fault

State: fixed.

Found by a model tester. Segments that waited in the tray were left out of the next draft, though the second counted as shown. While the swap hung they were nowhere.

Fix: a draft is always whole, and live seconds that are overdue to be shown are named, under strain too.

Cost: a settled segment is matched again if a draft is due before its commit.

Test: `Silences.RecentSecondsAreShownOrNamedWhileACollectorsSwapsHang`.
