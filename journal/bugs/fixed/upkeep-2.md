# upkeep-2: A probe that missed a multicast `apply` gives short final rows with no reason, and the report says `met`

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** wrong answer. **Takes:** one ordinary fault. **Promises:** P32, P193, P108, P126, P279.
- **Trigger:** a group is declared while the uplink of its source's probe is down for 30 s. The path also has unicast.
- **Expected:** the group's rows, or `settings_differ`, as after a missed change of prefixes or `via`.
- **Got:** 20 of 20 final path rows have `sent` 20, `lost` 0 and no reason, where the truth is 40 and 10. The group has no rows and no omission.
  The report of 25% loss is final and `met`, at 100% coverage. Its `unmeasured` names multicast only for the next minute or two, and in the control too.
- **Repeats:** 3 of 3, and once on the hub network. The control is `breached`.
- **Cause** (read): `readdressed_sites` compares prefixes and `via`, but not `[[multicast]]` (`src/cluster/judging/judge.cpp:33`). `add_outdated` helps only if the probe has no slice at all (`src/match/segment.cpp:41`).
- **Rule:** a batch made under a file that measures less of a lane cannot vouch for that lane.
- **Elsewhere:** a receiver or a longer group prefix that is added; a receiver's probe that missed it (its `ingress` was short too); a removed receiver, whose rows go on.

**Fix.** `readdressed_sites` also counts a site that is owed other groups under the two files.

**Test.** `tests/finds/multicast/probe_missed_an_apply.py`.

**Cost.** While a probe follows the old file, all its paths to that receiver are `settings_differ`, with or without multicast.
