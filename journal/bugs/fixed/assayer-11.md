# assayer-11: a group that a hub drops just before a failover is lost on the carrier that delivered it

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. False loss on a carrier, after one ordinary fault. It is what is left of [hubs-2](hubs-2.md).
- **Promise:** P178, P184.
- **Shows:** a hub stops forwarding a group. 3 s later the receiver joins on a direct carrier and prunes on the first, and its taps see both messages. 33 packets, about a second's, that the hub's tap saw arrive are lost on the leg to it. With no join or prune it is two seconds'. docs/routes.md says that they are unknown.
- **Cause:** `ends_at_its_dead_ends` (src/match/legs/branches.cpp) forgets that a packet came to the hub if its flow goes direct afterwards, even by another hand-off than this packet took.

**Fix.** Only packets that left the source by the same hand-off show which way a missing one was to go.

**Test.** `tests/finds/multicast/hub_drops_just_before_a_failover.py`.
