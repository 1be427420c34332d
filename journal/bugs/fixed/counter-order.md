# counter-order: the metrics counted 7 s of a suspected outage of 13

State: fixed.

`test_an_outage_of_a_thin_path_is_never_met_though_it_loses_no_sample` failed once in CI. The rows and the incident were right.

**Cause.** The counter was reckoned only at a second in which packets vanished, and no spell lasts through seconds that are not yet final. Traces of 87 runs under load showed seconds that turned final out of order.
If a spell's last second does so, nothing counted the rest. None of those runs failed, so that this was the failed run's cause is inferred. The order gives the same 7 in a unit test.

**Fix.** A path's later seconds reckon its spells again, for two minutes. Only those after the last vanishing do, since the rest of their block is still to come.

**Left.** The count stays short if no later second with samples follows the last piece. `path_unavailable_seconds_total` has the same fault, and no fix was tried there.

**Tests.** `Pooling.ASuspectedOutageWhoseSecondsTurnFinalOutOfOrderCountsWhole`. What is left: `test_counter_order_an_outage_whose_seconds_turn_final_out_of_order_counts_whole`.

**Since 0.6.0.** The counters add only [each second's own state](../../second-states.md), so order cannot matter. Both counters of outage time are gone.
The test is now `Pooling.AnOutageCountsWholeInAnyOrderAndOnAnyCollectors`.
