# sawyer-15: a leg whose far probe is off has loss, if a second copy goes direct

State: fixed.

A model tester found it.

- **Severity:** medium. False loss on a leg whose far end is not captured. It is no regression.
- **Promise:** P1. One ordinary fault, beside loss on both carriers.
- **Shows:** each packet takes Blue through a hub, after 50 ms in the source's router, and Red direct. Blue's first leg and Red each drop a tenth. While b's probe on Blue is off, the leg to it has 61 lost, though it drops nothing. With the probe running it has none, but all its packets are unknown as `identical_packets`.
- **Cause:** not traced. The leg seems to take the fate of Red's copy.

**Test.** `tests/finds/copies/far_probe_is_off_and_a_copy_goes_direct.py`.

**Fix.** By [a gate](../../unicast-gates.md), no step loses a packet while a tap that ends it is off, whichever copy `wan` ruled on.
