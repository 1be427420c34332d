# standby-role: a stream's role as a standby did not follow the network file

State: fixed.

A model tester saw it in the code, and unit tests then showed it. A quiet tap whose partner had been removed still sealed up to 1.1 s ago, so a writer's stall of 5 s cost 750 of its 1,000
frames, as `tap_silent`. A tap that had been given a partner held rows back as a lone one does.

**Cause.** The sealer asked for a partner once, at its start, and copied the answer to the stream's clock and the silence watch.

**Fix.** It asks again with each new network file. The stream's clock no longer has a copy.

**Test.** `Stream.IsAStandbyOnlyWhileTheNetworkFileGivesItAPartner`, `Stream.AStandbyWhosePartnerIsRemovedWaitsForItsWriterAgain`.
