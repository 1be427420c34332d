# seed-82023190: a collector that had lost its ledger waited for no witness

State: fixed.

`restore` seed 82023190 found it. A lone collector and etcd were put back, and for a moment answers left out final rows without naming them. With the probes away it would have gone on to commit.
Seeds 91000627 and 91000804 had such a disk too. There `recover` took heights for used again, and the follower was told to start again.

**Cause.** The wait of [K4](../K4.md) counts the probes that were at work by the ledger, unless the disk is new or restored. This disk had its memory and no ledger, as after damage to that file. Half of no probes had been heard.

**Fix.** A disk on which no ledger was found counts every listed probe, as a restored one does.

**Cost.** With most probes away and no peer up to date, such a collector is ready 8 s later.

**Test.** `Rollback.ADiskThatHasLostItsLedgerWaitsForWitnessesToo`.
