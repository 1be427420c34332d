# console-2: A green figure where the loss was not known

State: fixed.

Found by a model tester.

**Cause.** `lossShare` left out packets that passed no hand-off, and pending ones once one packet was lost.

**Fix.** Pending, unknown and unseen packets together must be too few to hide a notable loss, or the figure is `?`.

**Test.** `test_a_quiet_figure_is_not_known_while_packets_could_hide_a_burst`, in a browser, with the matrix's figures set by the test.
