# settings-9: a removed probe was retired while it sent its backlog

State: fixed.

Found by a model tester. A probe was taken out of the network file during its catch-up, and 30 s later the rest was final as `retired`.

**Cause.** A removed probe's status was dropped, so that it would not keep its last seconds waiting.

**Fix.** It is heard for as long as its oldest unacknowledged batch is one that a version with it reads. No cost.

**Test.** `RemovedProbe.IsWaitedForWhileItDeliversWhatItCapturedWhenListed`.
