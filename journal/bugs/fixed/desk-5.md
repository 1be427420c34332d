# desk-5: Upgrading probes one by one gave false loss beside a mirror between sites

State: fixed.

Found by a model tester. A 0.5.0 probe opened what a 0.6.0 one measured as a flow, under one fingerprint: 114 packets were lost in 25 s.

**Fix.** Where a later probe lists GRE or TZSP and an earlier one takes part, missing packets are `settings_differ`. A new fingerprint would have made every lane unknown throughout an upgrade.

**Wrong guess.** Telling releases apart by the probe left the 3 s after its restart wrong. It goes by the batch.

**Test.** `Loss.IsUnknownWhereOnlyAnEarlierReleaseMayHaveOpenedAMirror`.
