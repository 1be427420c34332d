# chaos-3: While a hub's probes are late, a leg shows the whole path's delay

State: fixed.

Found by a model tester. Provisional rows had 42 ms for a leg of 14.

**Cause.** A hub that had yet to report was taken not to have seen the packet.

**Fix.** A late probe counts as blind for the slots that it lacks.

**Test.** Only the find's own script.
