# ledger-4: two probes that missed an `apply` gave final false loss

State: fixed.

A model tester found it, on real processes. A subnet moved while both ends of a lane were cut off, and 1,293 of 9,798 packets read as lost.

**Cause.** Settings were compared only between probes, so two with the same outdated file vouched for each other.

**Fix.** The judge compares each batch's version of the network file with its own. If a site's addresses differ, the batch is blind on that site's lanes, with `settings_differ`. Other lanes keep their losses.

**Cost.** Real loss on those lanes is unknown for as long as the probes lack the file. See also [own-file](own-file.md).

**Test.** `MovedSubnet.MakesNoLossBetweenProbesThatHaveNotHeardOfIt`.
