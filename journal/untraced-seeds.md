# untraced-seeds: Some seeds of the simulation give an untrue reason, or hide a loss

State: open.

Fresh seeds found them. `skewed` 62004018 gives an untrue `inconclusive`, and `single` 61026081 hides 1 of 8 losses as unknown. Both also fail at 3fc7fd4. Neither has been traced.

Seen once, and shifted since: `skewed` 1195 named a healthy tap, and `upkeep` 173 sent 1.01% of a link as five collectors restarted, which may have been [seed-42](seed-42.md).
With the share of identical packets raised to 30 or 90%, 5 of 100 `split` seeds gave false duplicates, a missing row or an untrue reason.

**Test.** `test_the_seed_keeps_every_promise`.
