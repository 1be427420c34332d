# K9: one folder is put back from under two seconds before its crash

State: no broken promise.

Such a disk has the newest generation, so it passes for intact. But what it lacks was acknowledged only once a second disk had it, and is pulled from there.
It takes a second fault on that other disk to lose anything, as with a disk that lies about a sync.

**Test.** `Rollback.OfOneDiskByAMomentLosesNothing`.
