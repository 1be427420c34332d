# delays-18: a restart clears a source's difference from the collectors

State: open.

It is what is left of [delays-17](delays-17.md). A probe's source is 400 ms wrong, its uplink is cut, and it restarts. 16 of 32 final rows lay outside their bound.
In reach, a restart has the same effect for its first 5 s.

**Cause.** The difference is only in the probe's memory.

**To try.** Keep it in the probe's folder, or read it back from the last batch in its spool.

**Test.** `tests/finds/delays/delays-18.py`.
