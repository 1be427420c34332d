# lanes-17: A probe that restarted while its mirror was down reported 100% loss

State: fixed.

Found by a model tester. That a mirror feeds the tap was known only in memory, so in the new run the LAN's hellos vouched.

**Fix.** A file in the data folder says so, for live captures.

**Cost.** A tap that is rewired to a plain port is `tap_silent` for its first 1,000 or so packets, or until the file is deleted.

**Left.** A restart still forgets one silent session beside others or beside a plain port, and a new folder knows nothing.

**Test.** `ProbeTest.OneThatAMirrorFedDoesNotVouchByHellosAfterARestart`.
