# auto-untrue-reason-at-a-hub: a leg's packet is `inconclusive` with no cause

State: open.

Found by mix 19 of `scenarios/nat_mix.py`: `auto`, a hub that turns round, a surge, and a NAT and an outage in the far site. The checker finds four untrue reasons, and no wrong count.

**Cause.** Not traced. No fix has been tried.

**Test.** `tests/known/mixes/auto-untrue-reason-at-a-hub-19.toml`.
