# retry-9: Stray stamps gave false loss under a loss wait of 1 s or less

State: fixed.

Found by a model tester. The fix of [field-6](field-6.md) marked their true place only beyond a fixed 1.5 s.

**Fix.** It is three quarters of the loss wait.

**Test.** `test_strays_are_no_loss_under_a_short_wait`.
