# screens-3: an incident's label names the wrong place, or none

State: fixed.

A model tester found it, and read the cause in the code.

Plain use, but for the last case. P276, P184, P134. It is so on the Overview and on Incidents, at every length.

| Fault | Label | The API's summary |
|---|---|---|
| The leg south → ops of north → ops | carrier-a: north → ops | from south to ops |
| One way through the hub | Transit: to and from south, 2 paths | on the way through south |
| That leg, with south's own traffic | carrier-b: 2 paths | from south to ops |
| Both ways between two sites, **with no hub** | carrier-a: 2 paths | both ways between east and west |
| north → ops, beside a dead hub probe | WAN: 2 paths | from north to ops |

- **Corrections.** A label with no place needs neither a hub nor a dead probe. "2 paths" in the second and last line is one path on two carriers. The right words are in the link's tooltip.
- **Cause.** `parts/incidents.tsx:20-25` words the place from the path's ends, reads a null `direction` as "both", and counts the entries of `paths`, which are one for each probe.
- **Rule.** The label names the place that the summary names, and claims no direction or path that was not hit.
- **Elsewhere.** The summary counts paths in the same way (`src/reports/incidents/incident_text.cpp:33`, `:43`).

**Fix.** An incident's paths give the two sites of their `step`, and the label goes by those. Label and summary count paths, and not probes.

**Test.** The script screens-3.
