# fresh11-1: a former cluster's hole ended too early, and final rows changed

State: fixed.

A model tester found it, on real processes. In a cluster that was founded anew, the last 2 final seconds of every path turned final again as `never_reported`. Beside a site with a 40 s spool, 41 s did. It came with the fix for [restorer-1](restorer-1.md).

**Cause.** Nothing was closed from the shard's first second with any final segment. That lies before the new cluster's first input, and as far back as any one lane's spool.

**Fix.** That bound is the first wholly final second. After it, each lane closes its open seconds for which its own sites' input is gone: input is deleted only once they are final.

**Failed attempt.** Adding the whole margin for an unheard probe to those seconds brought restorer-1 back. The margin now ends at the lane's next final second.

**Test.** `EmptyDisks.GiveNoNewRowsToTheLastSecondsThatWereFinal` has the spools. The case without them was checked with the tester's script.
