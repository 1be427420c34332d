# delays-9: a path's `wan` trusts a source that its own leg has disproved

State: fixed.

A model tester found it, and read the cause in the code.

- Wrong answer; one ordinary fault. P69, P78. It is near B51, which is about a site's *other* paths.
- **Trigger:** north's source is 15 ms wrong, and the legs take 10 and 30 ms.
- **Expected:** the path's bounds widen. **Got:** the status calls the path degraded and names north-red, while 40 of 40 `wan` rows are 15 ms off within 14 to 33 µs.
- **Cause:** each segment solves alone, and a leg's contradiction makes no notice (src/match/legs/legs.cpp, `make_entries`).
- **Rule:** a source that is named on a path is trusted in none of its segments. A notice would do that without `wan` waiting for the hub.

**Test.** `tests/finds/clocks/leg_disproves_a_source.py`.

**Fix.** A leg that runs backwards gives both of its sites a notice, which `wan` heeds. [The design](../../disputed-sources.md) has the options and the cost.

**The rest** was [B141](../B141.md).
