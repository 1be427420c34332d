# The last listed mixes with twins, strays and moved subnets

**Problem.** [3,000 mixes](closing-wrong-answers.md) and [the twins' tail](twins-tail.md) left wrong rows that no tunnel or VPN user explains. Each was traced by printing every packet's sightings and the line that gave it up.
That also showed where the rise in untrue reasons came from: most of those mixes were decided by the rule for cover, which is not the subject here.

Each mix is in `tests/system/mended_mixes`. Add 120000000 to the short numbers.

| Class | Mixes | Change |
|---|---|---|
| A leak takes part of a close run, and leaves no stranger | 2918, 71000632, 52007811, 140005801 | In a flow that sends runs, an extra far frame is no duplicate. Runs do not count as packets that could show a leak, and set no limit on clocks. |
| An edge folds two carriers' copies, and a hand-off missed the first | 52002009 | It passed once hop samples with folded copies timed nothing. That change was not tried alone. |
| Runs pass for a tap's habit | 433, 1586, 150000720 | A thin lane votes over its whole window, a stage in between is asked, and three frames are a run unless nearly every record has copies. |
| One twin's copy passes for another twin | 2054, 2799, `k16-a-lost-beat-*`, 140002028, 140002158 | It is untimed, unknown or a repeat. |
| A heartbeat crowds out the packets from which a probe learns | `k16-a-fast-beat-*` | It counts once. |
| A hand-off misses one carrier's copy | 52005315 | An edge's frame too many, just when it was due, makes it `inconclusive`. |
| A cause is named that the evidence does not single out | 209, 627, 726 | A few strays are no `address_moved`, one subnet says nothing of a tap's ports, and a like trace is no twin. |
| Browsers' bits pass for answers | 1039 | They must be beyond a chance of 1 in 1,000, not 100, and askers that chance explains do not count. |

2641 is of the last class and is a limit. Three of a subnet's four askers have their bits set, two of them slot after slot, as true answers would set them (`OutsideEnds.TwoTruths*`).

## Do the fixes generalise?

Not measurably. Such mixes are rare, and the fresh ones were wrong in other ways.

| Mixes with a wrong row | c1abcd0a | After |
|---|---|---|
| The 16 listed ones | 16 | 1, the limit |
| 282 fresh thin ones with two of: a leak, runs or a heartbeat, a tap's copies, two carriers | 2 | **3** |
| 300 fresh ordinary ones, from 160000000 | 2 | 2 |

The third of the 282 was our own doing: the rule for 52005315 blamed a healthy hand-off while its partner was blind. All three were mended afterwards.
The two of the 300 have four untrue reasons each. 160000173 is right without its VPN user, and 160000185 has a moved subnet. Neither was traced further.
Both builds found the same share of owed losses, 99.900% and 99.948%, and took 230 CPU seconds on the 300.

## Which rules can go

We switched off 28 of the twins' rules, one at a time. The matcher's tests need 18. Of the other ten:

| Rule | Without it |
|---|---|
| `arrive_as_one` | No test fails, and 342 mixes have no more wrong rows. Deleted. |
| `doubt_copies_in_a_torn_run` | 4 of 60 mixes chosen for these rules get a short count. One is now a test. |
| `doubt_surplus_copies` | 71003491 gets false duplicates. |
| `flows_coming_back` | One mix leaves too many copies as repeats. |
| Six others | Tried only together with the rest, which broke two mended mixes. Kept. |

`shortcuts` is deleted too, but for its case of a packet that vanished. So `twins` went from 5,468 lines to 5,323, without tests. A rule that no test needs was more often untested than needless.
