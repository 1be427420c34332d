# screens-6: "Flows hit" of an incident at a hub leaves out the flows that passed through it

State: fixed.

A model tester found it, and read the cause in the code.

Plain use. P134, P276.
- **Trigger.** north ⇄ ops passes south. The hub drops all through traffic for 4 s. Later one of its carriers loses 30% both ways.
- **Expected.** The flows that lost 4,511 and 1,962 samples.
- **Got.** For the outage: "No sampled packet matches. That is no evidence of loss, nor of its absence." For the carrier: flows with 107 of the 1,962 losses, and not the worst
  flow that the incident itself names. It is so from the Overview and from Incidents, at every length.
- **Cause.** `parts/incidents.tsx:83` passes the incident's `site`, which is the hub. `views/flows.tsx:56` takes it for an end of the path.
- **Rule.** An incident's links cover the incident's `paths`.

**Fix.** The link of an incident at a hub lists its paths, each with its own segment.

**Test.** The script screens-6.
