# audit-3: the second `recover` changed final rows inside the hole that the first had named

State: fixed.

A model tester found it, on real processes. One or two seconds were judged again, with the lost input as a gap, and streamed twice.

**Cause.** It closed only the seconds of the lost slots, and not the open ones before them, which read those slots.

**Fix.** It closes from the start of the hole, as the first does.

**Test.** `BesideAStaleCollector.TwoLostDisksChangeNoRowAndRepeatNone`, in the case of restored disks and a collector that was off.
