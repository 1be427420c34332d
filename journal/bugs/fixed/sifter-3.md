# sifter-3: restarting an innocent probe acquits the site whose source is wrong

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** high. The restart marker causes it, though 6e212035 has wrong rows throughout.
- **Promise:** P7, P69, P78.
- **Shows:** a is 40 ms ahead, and in dispute with b. b's probe is restarted. For 16 s, final rows from a to c are 40 ms off within 12 µs. They are right if `source-in-dispute` is deleted first.
- **Cause:** the marker also records a dispute with another site, but comes back as `Concord::differs`. `accusers_of` (src/match/notices/disputes.cpp) reads that as the collectors' word against b, and so a is acquitted.

**Test.** `tests/finds/clocks/restart_acquits_nobody.py`.

**Fix.** Only a measured difference from the collectors explains another site's lead. The marker of an earlier run no longer does.
