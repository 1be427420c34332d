# lanes-16: A true `--clock-error-us` turned one-way traffic round, and its loss vanished

State: fixed.

A model tester found it, on a path of 1 ms with a clock 3 ms slow and 5 ms declared.

**Cause.** With declared clocks, the sign of the delay put each host on its side, even within the declared error.

**Fix.** Within both clocks' errors, hop limits tell, as they do within a coarse clock's tick ([field-4](field-4.md)).

**Test.** `test_a_declared_error_that_exceeds_the_delay_does_not_turn_one_way_traffic_round`.
