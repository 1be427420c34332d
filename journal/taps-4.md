# taps-4: When a plain port stops beside a mirror of the same point, the tap needs a restart

State: open.

Found by a model tester. It is the cost of [lanes-12](lanes-12.md). The frames are those of an outage between a passing mirror and the tap. The fix stays, since the old bug called dropped packets delivered.
Both directions going on in the mirror alone for long might tell them apart. That was not built.

**Test.** `test_taps_4_a_mirror_takes_over_from_a_plain_port_that_stops`.
