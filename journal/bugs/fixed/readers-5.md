# readers-5: a carrier's window missed paths that leave on it

State: fixed.

Found by a model tester. A window was held only against `from`.

Fix: it is held against the row's own carriers too, in one rule for sums, availability and incidents. So it also outlasts the network files that had its probes.

Test: `test_a_line_leaves_out_its_maintenance_and_a_carrier_answers_for_the_paths_asked_for`.
