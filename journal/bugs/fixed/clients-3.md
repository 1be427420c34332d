# clients-3: `order=loss` ranked by lost samples

State: fixed.

Found by a model tester. A watched flow outranked one that lost eight times as much.

Fix: rankings weigh each sample, and the table of losses stores weighed counts.

Left: that table has no rates in what 0.5.0 stored, so those flows are still picked by their samples.

Test: `test_the_worst_flow_lost_the_most_packets_and_not_the_most_samples`.
