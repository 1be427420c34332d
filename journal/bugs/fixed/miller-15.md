# miller-15: a WAN's copy is still timed as the packet on a path with 8 ms of jitter

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** a wrong maximum; rare. No regression: it is [porter-12](porter-12.md) with more jitter.
- **Promise:** P7, P69.
- **Shows:** `max` is 25 ms, where no packet took over 18.
- **Cause:** `flows_slow_after_blindness` (src/match/fate/follow.cpp) suspects only an arrival that is later than the usual range plus its whole width, though the flow is known to be copied.

**Test.** `tests/finds/copies/wan_copy_on_a_jittery_path.py`.

**Fix.** The threshold is gone. If any packet of the window arrived twice, a lone arrival that was under way while its far tap was blind is delivered, but not timed.

**Cost.** On such a lane, the packets of one trip time after each blind spell have no delay. Copies so rare that the window has none still look like slow packets.
