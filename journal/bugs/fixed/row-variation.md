# row-variation: A row's variation on a thin sampled path was far below the truth, and outside its range

State: fixed.

It is what was left of [office-4](office-4.md), which a model tester found. Take 4 packets a second at 1 in 16, of which 1.25% are 30 ms late. The summed row had a p99 variation of 0, and a `p99_range` that ended at 0.1 ms.

**Cause.** Variation is delay above the least sample of the second, so a lone sample has none. The range allowed for the rank of a sample, but not for a minimum that was not sampled.

**Fix.** The report's wider range is now made where the row is. The matrix flags a figure from few samples, and tables and the console give it as a lower bound.
The metrics count the samples that have another in their second, and the alert takes its share among those. It and the alert for delay said nothing under 100 samples in 5 minutes; three beyond the limit are now enough.

**Final rows stay.** A second's sheet of sampled paths has one more byte, and a roll-up one more bit. A sum with no such part reads as before, so older exports verify, and `verify` accepts just one form of each row.

**Tried first.** Changing all sums, with `verify` accepting both forms. That changed final rows at the upgrade.

**Cost.** One byte a sampled direction and second, and one series a path. With few samples the alert still sees only part of the variation, since the fastest packet is seldom among them.

**Tests.** `tests/system/test_thin_paths.py`, `Variation.*`, `Pooling.ALoneSampleDoesNotCountAsSteady`, `Recount.AThinPathIsSlowOnceThreeSamplesAre`, a case in `rules_test.yml`, and against a real Prometheus `test_under_100_samples_raise_the_alerts_for_delay_and_variation`.
