# fresh15-4: a quiet edge's loss was listed twice when another edge lost packets elsewhere

State: fixed.

A model tester found it, on real processes. It was a regression of [fresh12-4](fresh12-4.md)'s fix, and brought [judge-7](judge-7.md) back.

**Cause.** All that the other edges lost was taken off one episode, though another carrier's or segment's episode held those packets.

**Fix.** The path's other episodes account for them first, and only the rest is taken off. This hides nothing that was listed before fresh12-4's fix.

**Test.** `Incidents.WhatAnotherEdgeLostElsewhereOnThePathRepeatsNoOutage`.
