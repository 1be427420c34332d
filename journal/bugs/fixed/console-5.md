# console-5: at 7 days or more, a path's headlines vanished or named the wrong stage

State: fixed.

A model tester found it.

**Cause.** An hour's row was dropped if one packet in it was pending, and is absent while a dead probe holds its sum up. Its final bursts went with it, and only `end_to_end` was left to name.

**Fix.** Such a row gives way to the sum of its seconds up to the newest final one, or up to the holdup. So do the finer rows in which a spell is sought again.

**Test.** `test_a_week_has_the_headline_of_a_burst_whose_hour_is_held_up`.
