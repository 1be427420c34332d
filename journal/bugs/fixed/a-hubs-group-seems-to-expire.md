# A group's loss inside a hub reads as an expired TTL

State: fixed.

Found by CI, in `test_each_receiver_has_its_legs_at_the_hub_that_feeds_it`. One loss in a hub's `ingress` was `ttl_expired`. It came with ba3eec36, and was never released.

**Cause.** That change doubted a hop limit unless a lower one had arrived, and took it that only low limits are reported. A hub reports every limit of a group.

**Fix.** A limit above 30 is always enough (src/match/fate/loss/expired.cpp).

**Test.** The one that found it.
