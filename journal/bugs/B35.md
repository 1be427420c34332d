# B35: a group goes direct beside a hub on the same carrier, or moves to a hub that drops it

State: fixed, by [listing every way](../possible-ways.md). The rest of this entry is how it stood before.

Models found it with the emulator. Of 800 mixes from `scenarios/group_mix.py`, 142 have a wrong row (162 before [moved-groups](fixed/moved-groups.md)), and eight have false loss. None of them names its circuits.

| Kind | What shows | Why |
|---|---|---|
| A hub turns the group round for another receiver, on the carrier that brings it here direct | The steps are the hub's. A drop is on the right carrier, but the wrong leg. | Only jitter tells the two apart |
| The group moves, with no join seen, to a hub that receives it and drops the rest | The loss is on the first leg (five of the eight) | The captures are those of a cut direct leg: `test_two_truths_a_receiving_hub_*` |
| Dead ends of two carriers remain | The first leg is `inconclusive`, and later steps lack the packet | That is the rule. The emulator's checker calls it wrong. |

**Failed attempt.** Four arrivals that the hub never had were taken to show a direct way. A route that changes within the window gives those too: 216 mixes were then wrong, and 44 had false loss.

**Tests.** `group-*` and `hub-seems-to-feed-*` in `tests/system/mended_mixes/decided`, `tests/system/test_possible_ways.py`, and `routes` seeds 7007, 7025 and 131000396 in `test_hub_blame.py`.
