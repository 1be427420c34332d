# clients-15: Gaps in a numbered GRE mirror were ignored if its lanes were one-way

State: fixed.

Found by a model tester.

**Cause.** Plain GRE counted as a mirror only once it had carried both directions of a lane.

**Fix.** One direction and the site's own traffic show it too. One that carries a single direction and nothing else is the same as a tunnel on the path.

**Test.** `BlindSpots.GreThatAlsoCarriesTheSitesOwnTrafficIsAMirror`.
