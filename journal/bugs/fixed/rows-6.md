# rows-6: Torn datagrams were delivered in `wan` above 256 orphans a second

State: fixed.

Found by a model tester. `end_to_end` lost 66 where `wan` lost none.

**Cause.** A hand-off listed at most 64 datagrams a slot whose first fragment went another way. The rest seemed to have entered torn, and `omits_pieces` was heeded only at the far stage.

**Fix.** A torn entry beside an unfinished list is `over_budget`. That alone left 869 of 1,264 unknown, so the limit now follows the budget.

**Cost.** Such lists may take a sixteenth of a probe's budget.

**Tests.** `Fragments.OneThatSeemsToEnterTornBesideAnUnfinishedListIsNotDelivered`.
