# lanes-17: A probe that restarted while its mirror was down reported 100% loss

State: fixed.

Found by a model tester. That a mirror feeds the tap was known only in memory, so in the new run the LAN's hellos vouched.

**Fix.** A file in the data folder says so, for live captures.

**Cost.** A tap that is rewired to a plain port is `tap_silent` for its first 1,000 or so packets, or until the file is deleted.

**Mended later.** A restart still forgot one silent session beside others or beside a plain port. Each such session now has an empty file in `mirror-sessions`, and starts the next run as a silent one.
A tap's only session gets none, so it may come back under another name. The cost is that a restart alone no longer clears a session that is gone for good: the folder must be deleted too, as the warning says.

**No fix** for a new folder, whose frames are those of an outage at a plain port (`test_a_feed_that_is_down_from_the_start_and_an_outage_give_the_same_captures`).

**Tests.** `ProbeTest.OneThatAMirrorFedDoesNotVouchByHellosAfterARestart` and `ARestartForgetsNoSessionWhoseSilenceAnotherFeedWouldHide`.
