# console-6: tracks that do not exist

State: fixed.

A model tester found it. Behind a paused probe a path had 8 tracks for 4.

**Cause.** It was in the collector. When a provisional second that has waited long gives up its flows, `paths_of` copies the rest, and left out the carriers and the vanished packets.

**Fix.** It copies them.

**Test.** `test_rows_that_have_waited_long_keep_their_carrier`.
