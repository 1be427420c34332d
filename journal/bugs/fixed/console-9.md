# console-9: a one-path report quoted another path's figure

State: fixed.

Found by a model tester. Its incidents were grouped from all paths. The fix is that of [readers-6](readers-6.md).

Test: `test_a_line_leaves_out_its_maintenance_and_a_carrier_answers_for_the_paths_asked_for`.
