# thin-2: 1 to 3% loss on a thin, long uplink held rows for 20 to 80 s

State: fixed.

A model tester found it at 30 Mb/s, 400 ms and 3% loss, with a load that `plan` passes. The fix of [probes-10](../probes-10.md) had caused it.

**Cause.** The probe held back from a segment's being overdue until its resend was acknowledged, which is over a round trip for each loss. Live batches still had 92% of the rate with no loss, and nothing shed when the real rate was lower.

**Fix.**

- `ResendGuard` goes on a turn after the resend has left. What arrived behind the hole will not be resent, and a resend that is lost gives warning in its turn.
- While resends have held a thin link up more than three times in about 30 s, and over 2 s of batches are unacknowledged, live batches get 60% of their budget. An outage counts once, so alone it changes no result.
- Such a link allows a silent collector two more round trips and a ping. Two losses in a row had looked like a freeze, and each move costs a slow start and a dial.

The longest wait for a final second in the tester's case, at six sites, on a busy machine:

| | Seconds |
|---|---|
| Before, in the tester's two runs | 67, 80 |
| The guard alone, with the first failed attempt | 68, at two sites; under 5 at the rest |
| With shedding | 11.0 |
| With all three | 3.0, 3.1 and 3.8 in three runs, each of a slightly later build |

**Cost.** Near its budget, a probe kept 67% of its samples at 3 to 5% loss and 400 ms, and 45% at 10% and 300 ms. Rows show the lower rate. A lighter one keeps all.

A loss also costs up to three turns, counting the resend's own. That change loosened the guard's unit test by one turn. A model tester showed that the guard meets the old bound, which is back.

**Failed attempts.**

- Going on at half the rate while only one segment is overdue. A second loss then put three chunks into a window, 1.08% of 30 Mb/s.
- Shedding by the time held up, whatever the cause. At 600 ms a link with no loss shed a quarter of its samples.

**Left.** A hold-up of over 6 s still leaves a hole in live time. At 600 ms and 3% loss, with 1,800 packets/s on 30 Mb/s, that came once in each of two runs of 100 s, and its seconds waited about 20 to 30 s.

**Tests.** `ResendGuard.ALossOnALongWayCostsAFewTurnsAndOverfillsNoWindow`, `AResendThatIsLostGivesWarningToo`, `test_a_link_that_losses_keep_behind_sheds_and_catches_up`.
What is left: `test_thin_2_a_hold_up_of_7_s_leaves_no_seconds_behind`. It makes the hold-up by dropping reports, and passes with one of 3 s. It shows by chance: with no change to the uplink, it passed in one of two whole runs.
