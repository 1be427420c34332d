# lanes-5: An ERSPAN session that stopped beside a plain port was false loss

State: fixed.

Found by a model tester. Only another session's frames made the probe look for silent ones.

**Fix.** Any frames do, where the session ran beside a plain port. One that only passed the tap may end unnoticed: it counts only while the tap takes packets from it.

**Cost.** As with several sessions, an idle one makes the tap `tap_silent`. `test_a_mirror_within_a_site_counts_only_if_it_feeds_the_tap` ended with one, and now keeps it alive, for the same counts.

**Test.** `BlindSpots.ASessionThatFallsSilentBesideAPlainPortBlindsTheTapUnlessItOnlyPassed`.
