# Proving that two builds give equal rows

Judging is to be rebuilt in stages, most of which must change no row. The tests allow any answer that the truth bears out, so they would pass a stage that turned some losses into unknowns. [The manual](../docs/equal-rows.md) says how to run the check that we built.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Record every call of `Matcher` in a simulated cluster, and replay it, as the profile of d6d16959 did | It needs a recorder in the product. A tape holds one cluster's way of asking, which is being rewritten, and a build that settles sooner would be asked other questions. |
| Hash what `analyze` prints | It judges a second only once all its input is there, so it cannot show that one settles later. It also seals on other threads meanwhile, which spoils the timing. |
| **Seal a load in memory, and drive one matcher a slot at a time** | The emulator gives the same batches for a seed, so nothing is recorded, and the product is unchanged. |

Three choices follow from that.

- **It hashes the block's bytes, and not the verdict.** The order of a verdict's flows and delays is free, and the block is what must stay equal.
- **Scouts run first, untimed.** A notice can put earlier seconds in doubt. If verdicts read notices as they came, a build that settled sooner could give other rows. The timed pass scouts again, so scouts' cost counts.
- **It hashes the input too.** Each build seals its own, so a change in the probe would otherwise pass for one in the matcher. The price is that builds on either side of such a change cannot be compared.

## Checks

| Compared | Result |
|---|---|
| One build with itself, on the 173 standing loads | All equal, in 8.7 CPU-minutes. One build's digests take 33 MB. |
| The same on 14 mixes of the three kinds | All equal |
| With a build that lacks `excuse_expired` | `traceroute` differs in 89 segments, from its first second. `plain` does not differ. |
| With a build whose first horizon is a slot later | Rows are equal on the three loads tried, and 126 to 201 segments of each settle later. |
| Across 51943287, which times no packet from its copy | Of 88 loads, only `overrun-doubling` differs: in 24 segments, the first of which has equal counts. Without that change it is equal. |

The third row shows the limit: a rule is checked only by a load in which it decides something. We have not counted which rules the standing loads reach.

## Times

Five runs each, in ns a record, on an AMD EPYC whose 32 cores had a load of 60 to 200. Runs of one program differ by up to 70%, so take times on a quiet machine.

| Load | Records | Judging | Blocks |
|---|---|---|---|
| `reference`, 10 sites at 0.25 | 2,486,761 | 566 to 974 | 60 to 85 |
| `backbone`, 40 sites at 0.01 | 550,425 | 7,974 to 10,273 | 248 to 296 |
| A NAT lane | 984,116 | 4,338 to 5,722 | 27 to 30 |

The blocks' range is of two single runs and the median of the other three. The tapes of d6d16959 gave 790 and 8,400 for the first two loads, at other sizes, so the two methods are not comparable figure for figure.
