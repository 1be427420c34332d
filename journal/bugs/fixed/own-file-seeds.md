# own-file-seeds: a few seeds disagreed on where a probe's own file is outdated

State: fixed.

The simulation found them, after [own-file](own-file.md): four of about 4,500 `mixed` seeds. They had three causes.

| Seed | Cause | Fix |
|---|---|---|
| 72001406 | A lane with no slice in memory was taken for idle, even if a batch said `settings_differ`. So a probe with an outdated file passed for no traffic, and the row depended on what else was loaded. | Such a batch ends that shortcut. |
| 72002135, 72004241 | Only four withdrawn versions were kept. A probe that followed an older one was doubted on all lanes. | 64 are kept, within the charter's size. |
| 72002477 | The checker did not know that an outdated own file makes the reason true. | It is told of those slots. |

**Wrong guess.** That a version had landed late: leaving such seconds without a reference mended none.

**Tests.** `Entry.NorDoesOneThatIsKnownToHaveOtherSettingsOnALaneWithNoSlice`, `MovedSubnet.NorBetweenProbesThatFollowAVersionWhichItWithdrew`.
