# sieve-4: unaltered reports of 0.7.0 with a hub no longer verify (REGRESSION, 555d07e7; P269)

State: fixed.

A model tester found it, and read the cause in the code.

The script needs SOJOURN_OLD, the release's program. The release verifies both reports, and the new program verifies both controls.
- Plain: a tunnel passes a hub. With the SAVED evidence, `verify` exits 1: 'outcome is "met", but the evidence has "inconclusive"' (the fix of sums-14).
- `--window`: a maintenance window at a hub. Against the upgraded collector: "sent is 3000, but the evidence has 2400" (the fix of hubs-6). Its saved evidence still passes.
Cause: `verify` makes the report again by today's rules, and nothing says which rules made it, so a genuine report reads as altered. The new figures are the better ones. Neither journal entry gives this cost.
The other way round, 0.7.0's `verify` (a carrier's copy) refuses every new filtered CSV that was tried ("only_src_site is not in the evidence"), and new reports that a hub's window changes.
Idea: say so in the changelog, or version the rules so that `verify` can say "another release made this".

**Fix.** A request names its rules. `verify` tries today's and then those of 0.7.0. A report that only the old ones give passes, with a list of what would differ today.

**Rejected.** A field for the rules in the report, or a new first byte for the evidence: 0.7.0 would then refuse every new CSV or file, and a forger could strip either.

**Cost.** Five old rules stay in the code, for `verify` alone. A new report that is edited into just what 0.7.0 would have said passes too, with that list and another hash.

**Left.** 0.7.0's own `verify` still refuses new filtered CSVs and new figures. The one mended rule in `reckoning.cpp` has no old form.

**Test.** The script sieve-4.
