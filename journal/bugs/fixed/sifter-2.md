# sifter-2: a firewall that raises the TTL between two legs of one carrier puts perfect clocks in dispute

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. It is a regression: 6e212035 passes.
- **Promise:** P71, P78.
- **Shows:** the circuits have no names. Both of the hub's probes are accused, and the bound of its own path grows from 12 µs to 10 ms.
- **Cause:** `stops_of` (src/match/notices/disputes.cpp) orders a hub's taps by hop limit, and doubts that order only if the first is on another carrier.

**Test.** `tests/finds/clocks/raised_ttl_starts_no_dispute.py`.

**Fix.** Hop limits give the order only if they all fit one usual first value, and two probes that each seem ahead of the other accuse nobody.

**The rest.** On one-way traffic over one unnamed carrier, a raise within 64 gives the captures of a wrong clock. The steps stay degraded, and the message names both causes and the remedy. See [the largest movement](../../largest-movement.md).
