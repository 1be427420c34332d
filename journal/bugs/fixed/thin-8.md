# thin-8: brief cuts still took reports to 1.05% of 10 Mb/s

State: fixed. The last part, for 5 Mb/s, is in [probes-10](../probes-10.md#the-thinnest-links).

A model tester ran the script of [probes-10](../probes-10.md) again, which had been removed, and it failed three runs in eight. The test that replaced it has no cuts and leaves out small segments.

**Cause.** Pings came on top of a full chunk. A hello followed a handshake's last piece while that was lost, so both were resent together. And the ping that asks for a resend could follow another resend at once.

**Fix.** On a thin link pings go with a chunk and take their room from it, a standby's first. A hello waits for the handshake's last piece, and is a turn. The ping that asks for a resend has no status, and keeps a turn from any resend.
The script then held in three runs of three, and its cuts alone in eight of eight, at 0.81 to 0.91%.

**Cost.** Pings take about 230 bytes a second from a thin link's reports.

**Failed attempts.** A ping after every resend: those that wait out a cut leave together, 1.17%. Pings in the order of rank: a standby's never had its turn, and it was dialled again every few seconds.

**Left.** After a cut, the resends and acknowledgements of two connections can take 0.99% of 5 Mb/s, so there is no margin. On a very busy machine, 3 of 36 runs read 1.003 to 1.01%.

**Test.** `test_thin_8_brief_cuts_keep_every_segment_within_1_percent`, which counts every segment, and so stays in `tests/known`.
