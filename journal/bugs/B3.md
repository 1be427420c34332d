# B3: An etcd member that is put back can write a second history

State: no fix.

From the project's own list, where it had only an argument.

A machine that is put back to the moment at which a second one stopped holds just what it would had it lost power then. The third machine and the probes are away in both cases.
In the second case the two must go on without the third, which may be dead.

**Weighed.** Waiting for all three after a restart ends the fork, and breaks the promise that any one machine may fail. An older copy is found out by its generation, and any probe that is heard stops the fork (`Forks.*`).

**Test.** `TwoTruths.AMachineWasPutBackToWhenAnotherStoppedOrStoppedWithIt`.
