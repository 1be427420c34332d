# K7: A confirmed order was forgotten if etcd and all power went just after it

State: fixed.

The project's own runs found it.

**Cause.** The reply came once etcd had the charter, and collectors saved it up to a tenth of a second later, or later still on slow disks.

**Fix.** Each collector says which version its disk has. An order is done once two have it, or the only one in reach with a working disk.

**Cost.** An order takes a disk sync and a beat longer. While no disk takes it, the command says that the change is made, and waits.

**Test.** `Faults.KeepsAnOrderWhenEtcdIsLostInABlackoutJustAfterIt`, which no longer allows 100 ms, and has slow disks and loses one.
