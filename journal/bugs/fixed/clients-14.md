# clients-14: A large pcapng file was thrown away, as the probe said hello too late

State: fixed.

Found by a model tester.

**Cause.** The probe read up to its first frame before it started, and that included the pass for drop counts. Meanwhile the collectors' 30 s of patience ran out.

**Fix.** The first stamp is read without that pass, which now runs once the probe has connected.

**Test.** `CaptureFile.ItsFirstStampTakesNoPassOverTheRest`.
