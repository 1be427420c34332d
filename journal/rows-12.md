# rows-12: rewriting of some packets within flows read as loss

State: fixed.

A model tester found it. A gateway edited 30% of the packets of 100 flows, and 183 were lost where none was.

**Cause.** A match cleared its whole flow. Partial rewriting was tested flow by flow, where sampling leaves each too few strangers.

**Fix.** `partial_edits.h` weighs the flows of a server, a port, a host or a protocol together, narrowest first. Matches are no alibi where strangers and missing
packets come in like numbers, unless the matches are so many that edits within flows would have shown.

At first one late packet could excuse a dozen ordinary losses in its flow. A few strangers now count only if their flows lose more than the others.

**Cost.** Real loss within the edited flows is unknown.

**Test.** `PartialEdits.AreNotLossThoughEachFlowHasFewStrangers`.
