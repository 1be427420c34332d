# settings-4: an outage had no rows if a site was renamed while a probe was cut off

State: fixed.

Found by a model tester. The probe filed its packets under the old name, so its silence on the new lane passed for health.

Fix: a near probe with no slice is blind with `settings_differ` if a far batch has other settings from a newer version, or shows that both are outdated. Blaming it on any difference of fingerprints named a healthy probe, so the batch's version decides.

Cost: blind rows on idle paths while a probe runs an old file.

Test: `Entry.AProbeWithAnOutdatedFileDoesNotVouchForSilence`.
