# capture-3: A fibre that blinked may then go dark as loss

State: fixed.

A model tester found it. Dark spells of 0.27 to 1.7 s on one fibre gave 1,550 false losses.

**Cause.** A blink was filed as an innocent pause though it was reported, and any two reported pauses made a habit.

**Fix.** A reported blink is suspect in every habit. For a minute after a tap has run steadily for longer than any tolerated pause, reported pauses teach it nothing.

**Test.** `SeveralInterfaces.ASteadyOneLearnsNoHabitFromGoingDark`, and `ASteadyOneThatTurnsBurstyIsHealthyAfterAMinute` for the reverse. Earlier tests had at most two spells.

**Not chosen.** If reported pauses never taught anything, a tap with bursts of over 250 ms would be blind in every gap for good.

**Cost.** A steady tap that turns bursty is `tap_silent` in its gaps for a minute.

**The rest.** A mirror that flaps regularly from the start, or for over a minute, passes for bursty, and the probe cannot know better. A lane can: it goes on sending into the pauses.
So from level 2 on, batches list the pauses that lack 25 frames, of the tap or of one fibre, and packets that kept leaving for them are `inconclusive`. At level 1 only a batch with no frame counts.
In `tests/system/test_resting_taps.py`, 1,000 and 600 false losses became none. `SeveralInterfaces.OneThatFlapsFromTheStartHasItsPausesListed` has the fibre.

**Tried.** Every listed pause counted if the lane crossed on one side of it. That hid 59 of an outage's 204 losses between slow hellos (miller-4). A pause that borders on another no longer counts.
Pauses were first passed on under the reason `inconclusive`, which a mirror's real impairments also have. An older test caught that those had stopped blinding the tap.

**Limits.** A lane with under three samples in the later halves of a window's pauses shows nothing. Where a tap's traffic runs one way, pauses under 100 ms are not listed ([B24](../B24.md)).
A model tester found that a carrier's protection switches were hidden too (mason-3). So a pause under a second counts only if another is within 2 s, and the lane's answers do not rule it out.

**Senders that stall.** On a busy machine the script's sender stalled, and the dark spells read as loss in 8 of 12 runs. The captures do hold a sign: the other fibre goes on. But stalls of the whole tap had taught the dark one long pauses.
`dark_among_stalls` builds that with 25 stalls of up to 400 ms, on 40 seeds.

| Change | Seeds with false loss |
|---|---|
| Pauses in which the other fibres had under four frames teach no habit. The burst at a stall's end has more, so 8 seeds gave just what they had without it. Not kept. | 19 |
| The time for which the other fibres were busy has a habit of its own | 3 |
| Also, a silence passes for a timeout only if the answers stopped for all of it. Without the second change, that mended none. | 2 |

**A spell that lies mostly in a stall.** On 100 seeds, 7 still had false loss. The fibre cannot know that packets were due, but the lane can.

| Change | Of those 7 |
|---|---|
| A batch says that its pauses may be one fibre's. More than six samples that were due in any part of one are `inconclusive`. | 3 |
| Also, a silence in which the tap saw more than six answers is no timeout | 0 |

We had expected the first to do. But in those three the probe had reported the silence, and the matcher set it aside: stalls had made the answers' usual gap so long that they seemed to stop with it.
Seeds 100 to 159, which nothing was tuned to, have none either. A spell that takes six samples or fewer beside a stall is still loss, as a burst of loss just before a pause is.
