# reference-reason: a real loss at the reference load reads as `inconclusive`

State: fixed.

`sojourn bench --duration 100 --flow-seconds 1 --seed 83` gave one `false_cause` in one run of three, and some 20 fewer lost packets than 57b5f5c in each. The checker lets
any sampled path row be `inconclusive`, so it saw only the one in the last second's flow rows.

**Cause.** The taps' counts ([K19](K19.md)) passed for level across a real loss. `tests/system/reference_lanes.toml` has four sites with lanes as busy as the reference load's. In 45 seeds it hid 6 of 22,925 losses.

| Losses | Rule | Why | Now |
|---|---|---|---|
| 3 | Average | A queue ebbed or swelled. The line through the delays took that for overtaking, and corrected the lost packet away. | Found |
| 1 | Exact | On a lane that reorders, five of six marks on each side agreed by chance. This one is older than the average. | Found |
| 2 | Average | Chance: the rise was 0.48 ± 0.18 and 0.46 ± 0.25, and under 0.5 is level. | Still hidden |

**What was done.** If the mean delays on the two sides differ by over three standard errors, the counts are averaged with no line. And where the shortfall falls at over a sixth of the marks, exact counts yield
to an average that shows a rise. The test is `test_blurred_counts_hide_no_loss`.

**Cost.** We took one from the later marks of 20,472 real losses, as if each packet had been rewritten. The average excused 1,342 before and 1,333 now, and the exact rule 1,491 and 1,434. The others would read as lost either way.

**Tried, and not kept.** Asking for a rise under 0.35 where the error allows would find one more loss, but excuse only 1,114 of those 1,333. False loss is the worse fault.

**Why it stays open.** An average that is good to a fifth of a packet now and then errs by half of one. The exact rule can still err too: seed 2 hides its loss if the traffic ends at 38 s.
More counts for the average would help, as K19 says. At the full reference load, one of three runs at 0cd6e41f still had one such `false_cause`.

**Tests.** `test_reference_reason_an_average_that_errs_by_half_a_packet_hides_no_loss` shows what is open.

**Since 0.6.0.** The taps' counts no longer excuse anything. See [cover](../../cover.md).
The test is `test_no_loss_is_hidden_on_lanes_as_busy_as_the_reference_loads`.
