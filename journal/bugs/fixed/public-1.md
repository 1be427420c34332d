# public-1: multicast behind an undeclared NAT is 100% false loss

State: fixed.

A model tester found it, and read the cause in the code.

Wrong answer; plain use. P1, P49, P205, P206.

- **Trigger:** a listed group crosses a NAT whose public address is in no site. With `--kind`: the source becomes an address of the receiver's, the group is mapped to an unlisted one, or unicast is turned into multicast.
- **Expected:** `packets_rewritten`, as the same feed gets as unicast. The far tap sees every packet.
- **Got:** 316 of 316 samples lost, and 5,000 of 5,000 at 1 in 1. The default kind gives no warning.
- **Cause (read):** multicast that is on no lane leaves no trace (src/packet/admission.h:80, admission.cpp:91), and is no cover (admission.cpp:218).
- **Rule:** a packet whose core the far tap saw is never lost, whatever its new addresses.
- **Elsewhere:** every rule from before multicast was measured that skips groups, or takes them for local traffic.

**Fix.** Only joins, leaves and multicast that stays within a site are now skipped. A test of wrappings then showed the same mistake in the search for unknown tunnels, which knew no groups: a group in a PIM Register or in AMT was lost.

**Test.** `tests/finds/multicast/undeclared_nat.py`.

Also `test_a_group_that_arrives_in_a_wrapping_is_not_lost`.

**Cost.** Unlisted groups use the budget for traces.

**Second fix.** Receivers [trace each of a group's flows](../../owed-copies.md#a-sender-under-another-sites-address), so a sender under another site's address is not lost either.
