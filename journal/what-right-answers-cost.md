# What the last wrong answers cost in counted work

A record of counted work may rise only for a right answer. These moved by over a tenth since 0.8.0, by `bench/counts/check.py`.

| Count | `busy` | `wide` | What it buys |
|---|---|---|---|
| Probes' instructions | +12.7% | +11.9% | Mostly each packet's [place in the count](ordinals.md), which shows rare edits, and [the packets that sampling passes over](undrawn-packets.md) |
| Collectors' instructions | +4.6% | +20.1% | On `busy`, [controls for a loss](a-loss-needs-a-control.md). On `wide` it goes with the rows below. |
| Blocks; etcd's writes | 0; +7.4% | +25.9%; +58.7% | Delays between sites [wait for a third site's notice](largest-movement.md), so a second's segments settle at two times and take two blocks. |
| Path rows that are final within the run | -7.9% | -33.1% | The same wait |

The changes were counted together. That `wide` moved for the wait is read from which counts moved, and was not measured apart.
Holding a second's early segments until its last has settled would win those blocks back, at the price of their time to final.
