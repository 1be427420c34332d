# rigger-3: one carrier's incident takes a path that another carrier took down at the same time

State: fixed.

A model tester found it. It came with the fix of [B143](B143.md).

- **Severity:** low. Two outages must begin and end within 3 s of each other, and no report line comes from incidents.
- **Promise:** P128, P276.
- **Shows:** a and b are on Red, c and d on Blue. Red fails at a and Blue at d for the same 10 s. `incidents --carrier Red` gives "Outage on 6 paths, on Red", which names no site and holds b <-> d. Before, the shared paths were "on Red + Blue".
- **Cause:** `went_down_with` (src/reports/incidents/grouping.cpp) gives a shared path to the first seed that fits, though its other carrier has a proven outage at its other site.

**Fix.** A shared path joins no single carrier's outage if a path on another of its carriers had an outage meanwhile, at one of its sites. It is then "on Red + Blue", as before B143.

**Cost.** Red's incident in this case loses a <-> c too, since Blue may have failed at c. So it is "between a and b", and names no one site.

**Test.** `Incidents.ASharedPathIsNeitherCarriersIfBothWereDownAtItsSites`, and the script rigger-3.
