# Sealing a capture whose clock and writer cannot be trusted

**Problem.** A batch can never be taken back, and it says "I saw everything here". An interface can prove that. A pipe
cannot: an empty one may be an idle tap, a stalled writer or a blind tap, and its stamps may be hours off.

## Tying a stream to the machine's clock

A frame's lateness is one-sided, so the least late frame gives the best tie. The usual form is a maximum over a sliding
window. We rejected it: a writer that falls behind for longer than the window drags the axis with it, and packets
change second exactly when the machine is overloaded. Our tie slips back no faster than a clock can drift. In the tests a
probe paused for 30 s misplaces nothing by more than 9 ms.

That left a clock stepping back during a silence, which looks the same as a late writer. The stated error covers it, and
the tie is redone if the lag stays constant and is no longer than the silence. The first version compared the lag with
the gap between *stamps*, which the step itself had shortened, and stayed 2 s off for good.

## Steps

| Option | A step costs |
|---|---|
| End the run and start another, with a gap | Unknown loss for a loss wait on each side. `analyze` does this, and finds about 95% of the losses in `clock-steps`. |
| Let a shift take up the step, and mark one or two batches untimed | Up to half a second of delays, and no loss |

Live captures use the second. On a sparse stream from a writer that batches, a frame that was merely less late than the
others was at first taken for a step forward. The threshold now includes the lateness seen lately.

## Silence

A wrong "healthy" is false loss, and a wrong "unhealthy" hides real loss, so the rule was tried on both kinds.

| Rule | Result |
|---|---|
| Missing frames at the recent rate, excused up to twice the longest recent pause | The real mptcp capture ends its transfer with pauses of 0.6 and 1.1 s at 200 frames/s. 3 of its 28 losses became unknown. |
| Remember pauses for 30 s, which takes in that capture's slow start | Not built. Thinking it through showed that the first rule was already unsafe: a few keepalives before the traffic excused a blind tap after it. |
| Only a pause that follows a burst is a habit, and a short one excuses eight times its length, up to 1.25 s | All 28 are losses, and a quiet start excuses nothing |

The factor of eight was chosen with that capture in view, so it is no independent check of it. Its price is that a tap
with bursty traffic can be blind for about a second unnoticed, unless a later stage catches it.

How long silence stays unhealthy has no right answer. For ever hides all loss after a carrier failover; a lapse turns a
dead mirror port into 100% loss. The network file breaks the tie: only a tap with a partner can be a standby.

## Waiting

These follow from limits, and were not tuned. A stalled writer is waited for 6 s, so that with the 2 s loss wait rows are
still final within 10 s. An idle stream trails by 1.1 s because `tcpdump` holds frames for up to one. Every row of a stage
waits for its idle standby, so such a stream adds that much to time to final; an idle interface does not.
