# clients-7: `--follow` stayed on a collector that was cut off

State: fixed.

Found by a model tester. It answers 200, and the command moved on only after an error. It now also tries the others when a page blames the collector's reach.

Test: `test_a_command_moves_on_from_a_collector_that_is_cut_off`.
