# lanes-7: Trailing taps at both ends of one-way traffic gave double counts, false loss and wrong delays

State: fixed.

A model tester found it: 14,194 sent for 7,418, and 302 lost where none was.

**Cause.** Across the WAN, other gaps between a packet's frames counted as a tap's work only if one end had them within 1 ms, since jitter might have made any other change.

**Fix.** The first frames measure that jitter, and a change beyond it is a tap's.

**Failed attempt.** Asking this of seven packets in eight left half of them unknown under 4 ms of jitter. Jitter hides changes and seldom feigns them, so a majority will do, if few keep their spacing exactly.

**Test.** `BusyTrailingTap.AtEachEndOfOneWayTrafficCountsOnceAndKeepsTheLoss`.
