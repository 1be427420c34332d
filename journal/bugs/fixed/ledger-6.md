# ledger-6: A late sender's seconds were neither shown nor named if the far site had a blind `ingress` row

State: fixed.

A model tester found it, as a variant of [history-1](history-1.md).

**Cause.** Any provisional verdict took its second out of a path's silence, whatever its segments.

**Fix.** Only one with the sender's rows does, unless `ingress` is what was asked for.

**Test.** `Silences.NorDoesTheFarSitesOwnBlindRowStandForALateSender`.
