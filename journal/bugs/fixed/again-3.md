# again-3: after a change of prefixes, a replay of older captures hid real loss on every lane

State: fixed.

A model tester found it, in the fix of [own-file](own-file.md).

**Cause.** A probe that was sent two versions gave its sealer only the newer. Earlier slots were sampled under its own file, which the judge now doubts.

**Fix.** The sealer gets each version.

**Test.** `ProbeTest.ReadsAnOlderFileUnderTheVersionOfItsTime`.
