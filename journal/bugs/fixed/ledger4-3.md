# ledger4-3: a probe that restarted out of its name server's reach made all loss unknown

State: fixed.

A model tester found it, on real processes, with collectors that go by name and lie in a site. All loss in the spool was `settings_differ`.

**Cause.** The collectors' addresses are part of the settings that probes compare, and were kept only in memory.

**Fix.** They are kept in the probe's folder, in the new file `addresses`.

A very first start with no name server [costs no user's flow](../B97.md).

**Test.** `ProbeTest.LeavesOutTheTrafficOfACollectorThatGoesByName`.
