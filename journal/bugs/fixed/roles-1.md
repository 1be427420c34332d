# roles-1: A valid file with several hubs stalled the cluster

State: fixed.

Found by a model tester. With 4 hubs and 480 spokes, `apply` failed after 33 s, and other paths' rows came late.

**Cause.** For each spoke, the check for crowded lanes searched all probes of all its hubs again.

**Fix.** What one site's hand-offs reach of another is worked out once. A lane's usable probes are found from one set of its far ends' circuits. All 40 rows then came within 4 s.

**Wrong guess.** Mending the check alone made `apply` take 2 s, but left rows 23 s late: setting up each lane did the same search.

**Test.** `CrowdedLane.IsSoonRuledOutWithManyHubsInEachVia`.
