# hubs-13: a failover at a hub was no move

State: fixed.

A model tester found it, on real processes of 0.7.0. The carrier that traffic had left was 100% available.

**Cause.** Moves were sought only at the source's hand-offs.

**Fix.** `note_moves` is applied to each hub's exits too. Going by known roles alone passed a test of 20 packets a second, and failed the script's 100. So an exit that has fallen silent is also told by its packets' hops.

**Test.** `test_a_failover_at_a_hub_is_a_move_from_the_carrier_that_it_left`.

A move of both through traffic and the hub's own was still two incidents. Moves from one carrier now join across `wan` and `leg`: `Moves.AHubsOwnTrafficAndWhatPassesThroughAreOneIncident`.
