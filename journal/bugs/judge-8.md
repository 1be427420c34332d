# judge-8: one unmirrored packet in a short run keeps a renumbered session's tap blind

State: open.

A model tester found it. It is what is left of [fresh9-2](fixed/fresh9-2.md). A tap has one ERSPAN session, and hears one plain packet of a lane within the last 1,024 packets of a run.
If the session then comes back renumbered, real loss is `tap_silent`, and the probe's warning says to delete `mirror-sessions`. All 160 of the tester's losses were unknown.

**Cause.** A plain port counts as a feed if it brings one in 1,024 of the lanes' packets, so the stray one is stored as such a port, and the old session as one whose silence it would hide.

**Considered, and not built.** Asking for more plain packets would forget a session beside a thin plain port, which is [lanes-17](fixed/lanes-17.md)'s false loss again.
Forgetting the old feeds once a new session has brought 1,024 packets gives false loss if they are only down. The frames are the same in both cases, and false loss is the worse fault.

**Test.** `test_judge_8_a_stray_plain_packet_does_not_blind_a_renumbered_session`.
