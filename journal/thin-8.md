# thin-8: brief cuts still took reports to 1.05% of 10 Mb/s

State: open. The tester's case has held since, but 5 Mb/s reached 1.06% in one run of four.

A model tester ran the script of [probes-10](probes-10.md) again, which had been removed, and it failed three runs in eight. The test that replaced it has no cuts and leaves out small segments.

**Cause.** Pings came on top of a full chunk. A hello followed a handshake's last piece while that was lost, so both were resent together. And the ping that asks for a resend could follow another resend at once.

**Fix.** On a thin link pings go with a chunk and take their room from it, a standby's first. A hello waits for the handshake's last piece, and is a turn. The ping that asks for a resend has no status, and keeps a turn from any resend.
The script then held in three runs of three, and its cuts alone in eight of eight, at 0.81 to 0.91%.

**Cost.** Pings take about 230 bytes a second from a thin link's reports.

**Failed attempts.** A ping after every resend: those that wait out a cut leave together, 1.17%. Pings in the order of rank: a standby's never had its turn, and it was dialled again every few seconds.

**Left.** As in probes-10: what the kernel sends by itself after a cut.

**Test.** `test_thin_8_brief_cuts_keep_every_segment_within_1_percent`, which counts every segment, and fails only in some runs.
