# readers-7: one old window widened the recent ones

State: fixed.

Found by a model tester. Any note of expiry widened every window, which hid a breach.

Fix: an answer tells which seconds and minutes had expired, and only the ends there move.

Test: `Routes.AReportWidensOnlyTheEndsOfMaintenanceWhoseFinerRowsHaveExpired`.

`tests/finds/readers/old_window_beside_recent_ones.py` replaces the tester's script, which no longer gave a verdict (B158).
