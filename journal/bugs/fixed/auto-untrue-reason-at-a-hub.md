# auto-untrue-reason-at-a-hub: a leg's packet is `inconclusive` with no cause

State: fixed.

Found by mix 19 of `scenarios/nat_mix.py`: `auto`, a hub that turns round, a surge, and a NAT and an outage in the far site. The checker finds four untrue reasons, and no wrong count.

**Cause.** The packet left its source in the second before the hub sent it on. A surge had thinned that second's `wan`, which so had no ruling on it, but the leg's window no longer reached the surge.

**Fix.** Such a step is decided as when the source is blind: it is lost if its flow gets across there, or if nothing does in that second and `wan` lost all the rest. Otherwise its reason is `over_budget`. This also mended the four mixes of 1,000 with no NAT that had the same untrue reason.

**Cost.** None.

**Test.** `tests/system/mended_mixes/decided/auto-untrue-reason-at-a-hub-*.toml`.
