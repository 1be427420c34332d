# A group's first leg is credited to another receiver's carrier

State: fixed.

Found by `tests/system/random_ways.py`, seed 70236, once it checked the counts of unnamed circuits. The source sent a group to a hub over Blue, and to a third site over Green. The hub passed it on over Green.
Green's leg had all 759 deliveries to the hub, and no leg had a delay.

**Cause.** `wan` counts one of the source's copies. The legs took the other for a twin, and kept the copy that `wan` had chosen.

**Fix.** The legs first leave out the copies that are not on the packet's own branch (`drop_others_copies`).

**Test.** That seed, in `tests/system/test_ways.py`.
