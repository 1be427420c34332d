# record5-2: as a site's backlog arrived, seconds in which the far site was off read as no traffic

State: fixed.

A model tester found it, on real processes. For up to about a second, answers lacked seconds that had traffic and named nothing.

**Cause.** A provisional verdict that was made before the sender's records came is withdrawn if it has no rows. That was asked of a whole direction, and the far site's own blind `ingress` row
passed for the sender's. So the verdict was kept, while the seconds were no longer named as unheard.

**Fix.** It is asked of each segment that is not final.

**Cost.** On a path with an idle segment, a reader has more late seconds judged for it while their input arrives.

**Test.** `Silences.NorDoesItOnceThatSendersRecordsHaveCome`.
