# upkeep-4: after a restore, the lost results of a removed site read as no traffic

State: fixed.

A model tester found it, on real processes of 0.7.0. 20 final rows were gone, and nothing was named.

**Cause.** The later file is dated back to the backup's end, which ended that site's lanes there.

**Fix.** A site that the file lacks from just that second on has all of the lost time named.

**Test.** `NamedTime.ASiteThatTheFileAfterALossLacksMayHaveLivedThroughIt`.
