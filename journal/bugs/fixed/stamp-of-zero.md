# stamp-of-zero: `analyze` refused a file with one stamp of 0 if its clock was declared

State: fixed.

Found by a model tester. The manual says that such a stamp costs an instant.

**Cause.** Any step back of over 30 s counted as time covered twice.

**Fix.** One that a leap forward undoes within 8 frames does not.

**Test.** `test_true_frames_between_two_strays_are_none`, with declared clocks.
