# courier-10: once seconds expire, an incident names another incident's flows as its worst

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium: a wrong answer in plain use, after a day.
- **Promise:** P276, P129.
- **Shows:** port 7001 loses 350 packets in an outage. Port 7002 begins later in that minute, and loses 600 in another. Once the seconds have expired, the first incident still has 350 lost, but lists port 7002 first, with 600. `flows_partial` is false.
- **Cause:** `FlowSearch::search` (src/reports/incidents/incident_finder.cpp) falls back on the whole minutes around the incident, and does not say so.

**Fix.** An incident lists no flows from minutes in which its worst path had other trouble of that sort. Any from wider minutes are marked `flows_partial`.

**Cost.** Such an incident has no flows once its seconds have expired.

**Test.** `Routes.ListNoFlowsFromMinutesThatAnotherIncidentShares`, and the script courier-10.
