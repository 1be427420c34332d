# B90: Catching up on nearly full disks stood still for 30 s or more

State: fixed.

From the project's own list, as what [storage-3](storage-3.md) left. It showed in 6 of 31 runs of `tests/rig/full_disks.py` on a busy machine, for 35 to 76 s. No row was wrong.

**Cause.** Two jobs judged one second at once. The later had all the input, came back first, and waited for a review. The earlier was a backlog's, and lacked some input. Its finding was then kept, and stood when the review closed.
So nothing asked for the second's other segments until another replica stepped in. The disks could free no room meanwhile, which stopped every other lane too.

**Fix.** A backlog's finding that left segments open is judged again when its reviews close.

**Wrong guesses.** The length of the pause suggested a review's patience of 30 s. Three instrumented builds showed in turn that no review was wanted, that the second was in no queue, and the order of the two jobs. An earlier try had met no pause, and taken it for gone.

**Cost.** Beside a dead probe, a backlog's second that waited for a review gets one more try of its open segments.

**Tests.** `WaitingRoom.ASlowFindingThatLackedInputDoesNotTakeThePlaceOfALaterTry`, and that script.
