# paper-5: A blip raised the loss alert if one packet of the second before came by another carrier

State: fixed.

A model tester found it. It came from [office-9](office-9.md)'s fix, which followed the last second alone.

**Fix.** A dead second goes to the series that has had most of the path's last seconds. It costs an entry for each path.

**Test.** `Pooling.ButOneSecondOnAnotherCarrierDoesNotTakeIt`.
