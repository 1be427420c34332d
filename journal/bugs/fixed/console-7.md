# console-7: an incident's "Flows hit" lost the carrier and the site

State: fixed.

A model tester found it. For "carrier-a: to and from north" the list was led by another carrier's path between other sites.

**Cause.** The link kept only the filters that all of the incident's paths shared, and the API has none for a carrier or for either end.

**Fix.** The link names both. The view asks for each direction, keeps the carrier's rows, and asks for more while others crowd them out. It says so if 20,000 were not enough.

**Test.** `test_flows_hit_keeps_to_the_incidents_carrier_and_site`.
