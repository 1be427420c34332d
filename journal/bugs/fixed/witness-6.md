# witness-6: `incidents` gives an empty list and exit 0 for time that is still awaited

State: fixed.

A model tester found it, and read the cause in the code.

- **Wrong answer by omission. One ordinary fault.** P279, P6.
- **Trigger:** a site's uplink is cut, and its path has an outage of 6 s meanwhile.
- **Got:** 12 s after the period there is no incident, no warning and exit 0, while `flows` fails for the same period. The outage is listed once the site returns.
- **Cause:** `IncidentFinder::fetch` asks with `state = final`, which collects no silences (`Answerer::collect` returns early). The manual says "made from final rows alone", but the answer does not say which time has none.
- **Rule:** a list names the lanes and seconds of its period that are overdue.
- **Elsewhere (seen):** `/paths?state=final` also has no rows and an empty `unavailable`.

**Fix.** The list names, as `awaited`, the held-up lanes that it was asked about, from their oldest open second on.

**Cost.** While a backlog drains, later seconds that are final are named too.

**Left.** `state=final` still names nothing, since it asks for no other rows.

**Test.** `Routes.NameTheOverdueTimeOfAListOfIncidents`, and the script witness-6.
