# sifter-7: a contradiction across a NAT, on a thin lane or of a minimum delay starts no dispute

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. 6e212035 fails too.
- **Promise:** P7, P69, P78.
- **Shows:** the path from a to b is degraded throughout, but every row from a to c is off by a's whole error, within 12 µs.
- **Cause:** `Comparison` (src/match/notices/disputes.cpp) follows only packets that keep one key, needs three of them in one window, and knows no minimum delays.

**Test.** `tests/finds/clocks/dispute_across_a_nat_or_a_thin_lane.py`.

**Fix.** Where a probe has no packet that keeps its key, scouts pair by the second step of the join first. A thin lane that shows one early packet is read again over 14 s. A minimum delay counts towards how early a packet is.

**Why the checks missed it.** The random networks of clocks had no NAT, hub or borrowed source. `tests/system/random_sources.py` has them. After the fix above, 3 of its first 300 networks still failed: a hub's sightings were looked up only under the sender's names, and an end whose only source is on its edge was not paired across its NAT. With both mended, 0 of 200 fresh ones fail.

**Cost.** A false `[[min_delay]]` in one direction now degrades both sites on all their paths, since a wrong source gives the same captures. Lanes that are wholly behind a NAT are paired once more each second.

**Second fix.** One packet starts a dispute if no other of the last 14 s is in time, and a thin lane's notice lasts until its next sample can come. See [the largest movement](../../largest-movement.md).
