# stream-place: a collector's stream stayed on blocks that the cluster had disowned

State: fixed.

A model tester read it in the code, and a unit test reproduced it. The place up to which a collector had followed the chains bounded all its readers. Once that was on a losing chain it never moved, even for a reader who started again as told.

**Fix.** A collector that is told so of its own place forgets it, with the rows that it holds for readers.

**Test.** `Stream.ServesThoseWhoStartAgainAfterTheClusterHasDisownedWhatItFollowed`.
