# reread-3: Reports asked for path by path lacked their incidents

State: fixed.

A model tester found it, in the fix of [readers-6](readers-6.md).

**Cause.** That fix gave each filter a list of its own. A finished list held one of the 16 places for up to 6 s, and a request that found none was refused. Many periods in a row did the same.

**Fix.** A finished list gives up its place. If 16 are being read, a request waits up to 10 s. A report for one site or path now reads only its rows.

**Test.** `Routes.GiveEveryReportItsIncidentsHoweverManyDiffer`.
