# capture-3: A fibre that blinked may then go dark as loss

State: fixed.

A model tester found it. Dark spells of 0.27 to 1.7 s on one fibre gave 1,550 false losses.

**Cause.** A blink was filed as an innocent pause though it was reported, and any two reported pauses made a habit.

**Fix.** A reported blink is suspect in every habit. For a minute after a tap has run steadily for longer than any tolerated pause, reported pauses teach it nothing.

**Test.** `SeveralInterfaces.ASteadyOneLearnsNoHabitFromGoingDark`, and `ASteadyOneThatTurnsBurstyIsHealthyAfterAMinute` for the reverse. Earlier tests had at most two spells.

**Not chosen.** If reported pauses never taught anything, a tap with bursts of over 250 ms would be blind in every gap for good.

**Cost.** A steady tap that turns bursty is `tap_silent` in its gaps for a minute.

**Left.** A mirror that flaps regularly from the start, or for over a minute, still passes for bursty. The matcher now sees that a busy tap had no frame for a whole batch while the lane kept sending, and calls those packets `inconclusive` (`tests/system/test_resting_taps.py`: 1,947 and 1,400 false losses before, and none now).
Briefer pauses, and those of one fibre, stay open (`tests/known/test_long_doubts.py`). To mend those, batches would have to list the tolerated pauses.
