# retry-14: A site that took over a former name got the renamed site's lines and incidents

State: fixed.

A model tester found it, in the fix of [desk-3](desk-3.md).

**Cause.** A name was followed forward from its first bearer.

**Fix.** It is followed from its last.

**Test.** `History.ANameFollowsItsNewestBearer`.
