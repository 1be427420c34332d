# Plain names, and finds by subject

**The problem.** A review found that "ledger" and "atlas" each stood over 500 times with no glossary entry, that three types were called `Ledger`, and that `tests/finds/sawyer/sawyer-12.py` told a newcomer nothing.
The finds had 13 files called `rig.py`, 13 symlinks and 86 edits of `sys.path`, and 1,029 fixed bugs hid the open ones.

## What was done

One script made the change. Commit f81c7ea9 has it, as `scripts/rename-by-job.py`, with the table from each find's old name to its new one.

| Was | Is |
|---|---|
| `match::Ledger`, `cluster::Ledger` | `PacketBalance`, `ProbeRuns`. Only the spool has a ledger now. The file `ledger` keeps its name, since it is stored. |
| `Atlas`, `Roll`, `Steward` | `NetworkTimeline`, `ProbeLiveness`, `AdminService` |
| `Loose`, `give_up`, `WitnessMemo` | `Unmatched`, `mark_unknown`, `CrossingMemo` |
| The witnesses of a recovery | Confirmers |
| 441 finds, by tester | By subject and case. A second line names the bug, and replaces `open.txt` and `quick.txt`. |
| Their rigs | The package `tests/rig`, less 16 copies |
| Fixed bugs | `bugs/fixed` |

Branches that were under way crossed the change by running the script on each of their commits, and then rebasing. So there were no conflicts of names to resolve by hand.

## What was checked

Before it landed, all 436 finds of the time ran under the new layout: 410 held, 11 open ones failed as they should, and 12 were skipped for want of old programs.
Three failed. One was the script's fault: it had removed an `import os` from a program inside a string. The others were disks-1 and outlets-1, which CI leaves out. [Neither was a regression](four-late-failures.md).
`analyze` gave the same 349,727 rows, byte for byte, before and after, on 40 fresh mixes and 20 group mixes.

## Not done

- "Witness" still has three meanings in `match`, and four types are called `Stretch`. Their uses are mixed within files, so a script cannot tell them apart.
- The rigs were gathered, and their copies merged, but there are still several models of a WAN and several ways to start a cluster.
- Only `old_reckoner` moved to a `legacy` folder. The other old readers are branches inside today's.
- `tests/known` and `tests/system` are as they were, and so is the top of `src`.
