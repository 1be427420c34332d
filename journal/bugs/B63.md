# B63: an outage in which nearly nothing is sent can be `met`

State: no fix.

The project's own runs found it: see [K48](fixed/K48.md) and [K49](K49.md).

**Why there is no fix.** An outage in which nothing is sent gives the captures of a healthy path whose senders pause. With two packets sent, they are those of two stray losses in a pause. Calling such time down would breach every idle path.
A sampled path's pause is suspect for the same reason, so a path that works in bursts stays `inconclusive`. That claims nothing false.

**Test.** `test_a_dead_circuit_that_is_hardly_tried_gives_a_sound_ones_captures`, in `tests/system/test_silent_circuits.py`.
