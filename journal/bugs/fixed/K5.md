# K5: `recover` adopted a block that only one disk held

State: fixed.

The project's own runs found it. etcd and a collector's power were lost together, and that disk just after `recover`. The block was gone.

**Cause.** A staged block with one copy may have been served, if its other disk is lost, so it is adopted. It then became a head before it
had a second copy.

**Fix.** The replicas fetch and stage it first. If none can, `recover` goes on as before.

**Test.** `Recovery.ABlockThatOneDiskHoldsIsCopiedBeforeItBecomesAHead`.
