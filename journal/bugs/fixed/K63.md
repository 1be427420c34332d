# K63: a backlog that filled two thirds of a disk stalled live seconds

State: fixed.

The project's own runs found it, in `ten-sites` on disks of 8 GiB.

**Cause.** Over half of that input was for lanes that were already final. A segment was rewritten only after 40 s, and only if that halved it. Ten sites are on 44% of the lanes, which with
labels is about half. The greedier rewriting began only deeper in the reserve, which a disk that refuses live input never reaches.

**Fix.** From half a reserve before live input would be refused, a segment of any age is rewritten for a gain of a quarter. `rehearse` takes `DISK=8g`.

**Left.** Input that lanes do wait for can still fill a disk. Probes then spool, as [the limits](../../../docs/cluster.md#limits) say.

**Test.** `InputStoreTest.RefusesNoLiveInputToKeepWhatNoLaneWaitsFor`.
