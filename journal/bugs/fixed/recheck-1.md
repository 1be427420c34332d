# recheck-1: `verify` failed true sums in evidence that 0.5.0 saved

State: fixed.

A model tester found it, in the fix of [readers-4](readers-4.md). Of 48 exports that 0.5.0 made and verified, all 36 with sums failed. All now pass.

**Cause.** That fix passes a sum against a file only if it has a row in every second. Those who saved a file before it were not told to keep the seconds, whose blocks have expired since.

**Fix.** Files are now saved as version 2, and those keep the strict rule. A version 1 file is trusted to be whole for the period that its pages' cursors name, so a row whose period was
edited still fails. `verify` says how many sums rest on that trust.

**Left.** Hidden sheets are bare hashes, so a thin path's true file and one whose sheets were hidden afterwards look alike. Whoever edits the evidence itself, or gives it version 1, gets
exit 0 with that sentence. So does an edited period against a version 1 file saved from a backup, which names no period.

**Cost.** 0.5.0 refuses the new files.

**Tests.** `test_rows_that_an_older_release_exported_still_verify`, which is strict again, and `test_a_sum_fails_against_an_older_file_that_was_saved_for_a_shorter_period`.

**Since 0.6.0.** A sheet's version is under its hash, so a file that is relabelled as version 1 gains no trust for sheets of version 5, or for 0.6.0's sampled paths: `Auditing.AFileThatClaimsToBeAnOlderReleasesIsNotTrustedWithNewerSheets`.
For sheets that 0.5.0 could have written it is a limit. A hidden sheet is a bare hash, whether it was another path's or was hidden afterwards: `Evidence.CannotShowWhetherAHiddenSheetWasAnotherPathsOrItsOwn`.
