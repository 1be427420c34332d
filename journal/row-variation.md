# row-variation: A row's variation on a thin sampled path is far below the truth, and outside its range

State: open.

It is what is left of [office-4](office-4.md), which a model tester found. Take 4 packets a second at 1 in 16, of which 1.25% are 30 ms late. The summed row has a p99 variation of 0, and a `p99_range` that ends at 0.1 ms. That range is promised to allow for sampling. The metric and `SojournPathVariation` use the same figures.

**Cause.** Variation is delay above the least sample of the second, so a lone sample has none. The range allows for the rank of a sample, but not for a minimum that was not sampled.

**Tried.** Reports were fixed. Nothing was tried for rows: they are final, and `verify` works exported ones out again, so a new range needs a second form of row that it accepts beside the old.

**Test.** `test_row_variation_of_a_thin_sampled_path_has_the_truth_in_its_range`, expected to fail. The sampling key is random, so a rare run may pass.
