# desk-2: Mild loss on a busy path hid a thin path's outage

State: fixed.

A model tester found it: a path that was dead for 4 minutes was part of "1% loss on 2 paths", and `outage_minutes` was 0.

**Cause.** The episode that lost most samples gathered all others of its time, whatever their kind.

**Fix.** Loss gathers an outage only if its rate could take so many packets in a row. Otherwise the outage is an incident of its own.

**Failed attempt.** The chance was first that of one run with no delivery. Heavy loss on thousands of paths gives such runs, so `incidents_bench 24 40 10` listed 14 false outages beside their cause.
It now allows for the number of samples, and for those that an outage's seconds deliver.

**Tests.** `SlaReport.MildLossOnABusyPathHidesNoOutageOfAThinOne` and `Incidents.HeavyLossMakesNoOutageOfAThinPathsBadLuck`.
