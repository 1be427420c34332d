# rows-12: rewriting of some packets within flows read as loss

State: fixed.

A model tester found it. A gateway edited 30% of the packets of 100 flows, and 183 were lost where none was.

**Cause.** A match cleared its whole flow. Partial rewriting was tested flow by flow, where sampling leaves each too few strangers.

**Fix.** `partial_edits.h` weighs the flows of a server, a port, a host or a protocol together, narrowest first. Matches are no alibi where strangers and missing
packets come in like numbers, unless the matches are so many that edits within flows would have shown.

At first one late packet could excuse a dozen ordinary losses in its flow. A few strangers now count only if their flows lose more than the others.

The strangers also got the near tap blamed, which hid the other direction's loss. They are now set aside where they pair with missing packets, or keep to the
flows that lose packets. That uncovered false loss which the blame had masked: a set with two strangers used them up, and left none for its neighbours.

**Cost.** Real loss within the edited flows is unknown. In model-made captures with 2% real loss beside the edits, up to about half of the other flows' loss was unknown too.

**Left.** When sampled, with edits on flows that share no server, port or host, and more real loss than edits, 1 to 4 packets of a capture were still falsely lost.

**Tests.** `PartialEdits.AreNotLossThoughEachFlowHasFewStrangers`, `WithinTheFarSiteHideNoneOfTheCarriersLoss`.

**Since 0.6.0.** `edited.h` has this rule now ([cover](../../cover.md)). Edits of headers are paired one by one. Edits of the data that are too rare for the far stage to sample are a limit:
`test_a_rare_edit_and_a_loss_beside_an_unsampled_stray_give_the_same_captures`.

**Since level 3.** [Ordinals](../../ordinals.md) end what was left, but for [B22](../B22.md)'s own remainder: `test_edits_of_flows_that_share_nothing_are_not_loss_beside_more_real_loss`.
