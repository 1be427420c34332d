# Levels: upgrades with no stop

**The problem.** Four of five upgrades stopped every collector at once, with no way back. Formats have no field tags, a reader refused any other version,
and a release wrote its newest formats from its first second. [docs/formats/levels.md](../docs/formats/levels.md) has the design that replaced this.

## Choices

These were argued, not built twice, since none is a matter of speed.

| Question | Taken | Not taken, and why |
|---|---|---|
| How does an old reader meet a new field? | It never does. The writer leaves it out until its level is in force, and readers stay strict. | Readers that skip unknown fields, as first planned. Nested structs would each need a length, and an old collector that skipped a query's new option would give a wrong answer without a word. |
| Who raises the level? | An administrator | The cluster, once all have it. The way back would close at the moment of the last restart, before anybody had seen the release work. |
| Must probes have it? | By default. With `--leave-probes` they go on at their own level. | Always. One of a thousand probes is usually away, and to retire it would turn its spooled time unknown. |
| Where does a probe learn the link's level? | From each pong | From its saved directory. It could then never talk to a cluster that was restored at an earlier level. |
| A release that lacks the level in force | It does not start, and names the step that was skipped. | Running at its own oldest. That would close the way back unasked. |

A value at level 1 has the bytes that it had before. Above that it has two more. A status has two more for the probe's levels, and a pong one.

Nothing yet reads the charter's `level_from`, since this release has one set of rules. It is written now because the raise is the only moment at which it is known.

## How it was tried

This release has one level, so there is no real second release. In the simulation a process is handed its levels, and bytes at level 2 are unreadable at level 1.
For real processes, `bench/machines/build-next` adds a level and eight fields to a copy of the tree.

The simulation's first sweep failed 3 of 40 seeds: after a raise, `apply` read its own draft of the charter back with the release's levels in place of the process's.
The unit tests found that a peer's levels were never stored.

| Check | Result |
|---|---|
| `simulate --mode upgrade`, seeds 1 to 120 | None fails. |
| The same with `speak_too_soon`, seeds 1 to 12 | 5 fail. In runs with other faults the operator does not wait for a collector to be ready, so the upgrade ends the trouble. |
| `rehearse OUT upgrade '--sites 8 --fraction 0.1'`, two builds, three collectors, on a busy machine | No wrong row and no violation. Time to final had p99 2.1 s, and at most 2.5 s. The worst at a collector that was restarting was 3.7 s. |
| The same at `--fraction 0.02`, with the edit of `PLANT=speak_too_soon` | It fails, with 228 of `served_late`. |
| `upgrade.py levels`, and `test_rolling_upgrade.py` with two builds | All holds. |

Each of the last three is one run.
