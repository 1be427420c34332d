# alerts-7: A new, good clock source was distrusted for a minute

State: fixed.

Found by a model tester.

**Cause.** The probe asked the new source as soon as the order came, before the sealer had switched, and a changed `path` kept the distrust.

**Fix.** The probe asks the source that the sealer follows, and drops an answer that crosses a switch. A new `path` starts afresh.

**Test.** `Source.ThatTakesAnothersPlaceIsNotHeldAgainstIt`.
