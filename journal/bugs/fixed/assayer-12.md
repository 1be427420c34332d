# assayer-12: a failover that reverses the order of two hubs turns one's drops into loss on the wire between them

State: fixed.

A model tester found it.

- **Severity:** low. False loss on a carrier, in a rare layout.
- **Promise:** P178, P184.
- **Shows:** traffic goes through h and then g, which begins to drop it. After 3 s it fails over to a way through g and then h. The last 2 s of drops, 201 packets, are lost on the leg from g to h, which carried nothing then. It takes a circuit between the hubs that leaves the hop limit alone.
- **Cause:** not traced. The two hubs' sightings have one hop limit, and g's seems to get its role from the flow's later packets, which leave by that tap.

**Fix.** A packet's last sighting is a coming if it came to that tap on its own circuit, and the tap does not turn packets round.

**Test.** `tests/finds/hubs/failover_reverses_two_hubs.py`.

With no `circuit`, it is enough that its carrier leads to that tap and not to the hub's other side (`tests/system/test_hub_order.py`).
