# lanes-17: A probe that restarted while its mirror was down reported 100% loss

State: fixed.

Found by a model tester. That a mirror feeds the tap was known only in memory, so in the new run the LAN's hellos vouched.

**Fix.** A file in the data folder says so, for live captures.

**Cost.** A tap that is rewired to a plain port is `tap_silent` for its first 1,000 or so packets, or until the file is deleted.

**Left.** A restart still forgets one silent session beside others or beside a plain port (`test_lanes_17_a_restart_forgets_no_silent_session`). A file for each such session would mend that, but a restart would then no longer
clear one that is gone for good. It was drafted, and never compiled or run.

**No fix** for a new folder, whose frames are those of an outage at a plain port (`test_a_feed_that_is_down_from_the_start_and_an_outage_give_the_same_captures`).

**Test.** `ProbeTest.OneThatAMirrorFedDoesNotVouchByHellosAfterARestart`.
