# B67: reports on periods before the last 64 network files were `inconclusive`

State: fixed.

The project's own reading found it.

**Cause.** A report took its watches and the thresholds of removed sites from the versions that the charter keeps whole. The older ones were kept too, [as differences](../../former-files.md), but only `verify` read them.

**Fix.** A report whose period begins earlier adds former files until it reaches that time, up to about 1,000 versions or 64 MiB. Beyond that it is `inconclusive` as before. Reports of 0.7.0 are still proved without them.

**Cost.** Such a report parses those files, and its evidence holds what it needs of each.

**Left.** Sums of earlier releases keep their estimates of availability, and 0.3.0 stored no weights. What was never stored has no fix: `SlaReport.ClaimsNeitherWeightsNorTheAbsenceOfOutagesForOldRollUps` shows that such lines claim neither.

**Test.** `FormerFiles.LetAHistoryReachBackToAnEarlierPeriod` and `Routes.ReportOnAPeriodWhoseNetworkFileIsKeptOnlyAsADifference`.
