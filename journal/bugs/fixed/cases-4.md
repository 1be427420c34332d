# cases-4: edited TCP segments hide the loss of UDP datagrams

State: fixed.

A model tester found it, and read the cause in the code.

- **Promise:** P42.
- **Trigger:** a firewall renumbers TCP and changes its IP IDs, and leaves UDP alone. There is a short connection every 2 s, thirty UDP flows of a packet a second, and 2% loss. Sampling is 1 in 1.
- **Expected:** 99% of UDP's losses. **Got:** 320 of 331, 333 of 338 and 298 of 305; the rest are `inconclusive`. 0.6.0 finds all.
- **Cause (traced):** a short connection's strangers excuse its own missing segments (loss/edited.cpp:125), and are then used again as cover for a datagram (loss/cover.cpp:585). By reading, they are spent only if there are six or more (edited.cpp:108-110, 128), and are kept to TCP only if there are `long_run` (cover.cpp:574).
- **Rule:** a stranger that stands for a missing packet of its own flow carries no other.
- **Elsewhere:** any device that edits short flows in place.

**Fix.** Where every packet is listed, the strangers of a flow with no match, and about as many missing packets, are spent on that flow however few they are.

**Cost.** None.

**Test.** `tests/finds/nat/edited_tcp_beside_lost_udp.py`.

**Limit.** Under sampling a stranger stands for other short flows too, so it is still cover there.
