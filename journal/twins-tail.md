# The last wrong counts of twins, and two hiding places in the checker

**Problem.** After [repeats](repeats.md), a few mixes in a thousand still had a wrong count or delay. And the checker had two new allowances that nothing limited.

## The checker

| Allowance | What it hid | Now |
|---|---|---|
| Any number of true copies could stay in `repeats` | Mix 279 ([K26](bugs/fixed/K26.md)), mix 283, and copies behind a NAT. No row of theirs is wrong, but 0.6.0 told the copies of the last two. | 0.6.0's goal and its exceptions: 99% of the copies that are owed. |
| A guessed capture's packets could be anywhere within its stated error, which is a loss wait or more | No count of a single second was checked, even where the guess was good. | They may be off only by as much as the guess truly missed. |

Mix 283 leaves the copies of a capture's first 400 ms in doubt, which is right: a twin may have left before it began.
We put back the rule for copies behind a rewrite, and took it out again. It met the goal, but gave mix 52011900 false duplicates and a short count, as in 0.6.0.

## The causes

Each mix is in `tests/system/mended_mixes`.

| Mix | Cause | Change |
|---|---|---|
| `k16-two-carriers-at-trailing-taps-*`, `a-beat-over-two-carriers-has-no-witness-*` | Only packets with one sighting at each probe showed that carriers are separate, or what their delays are. A trailing tap has none. | The copies that the probe states are set aside first. |
| `a-slow-carriers-copy-lands-*`, `a-twins-two-copies-*` | At the far edge, one twin's slow copy passed for the next twin. | Twins that left closer than the carriers differ get no delivery in `end_to_end`. |
| `k16-double-count-of-a-beat-at-thin-*` | A few packets passed for runs, and overruled the probe's word. | That takes four, or half of all. |
| `a-leak-tears-*` | A leak on a thin lane left no stranger. | A thin lane with twins heeds notices. Busy lanes still do not wait for reviews. |
| `a-step-parts-a-packet-*` | A clock stepped between a frame and its copy. | The second of two frames with no copy is a repeat. |
| `a-repeats-frames-*` | Two seconds counted the same frames as duplicates. | A repeat has none. |
| `an-outage-of-a-beat-*` | A beat whose frames mingled with a copy's ruled out the stream's true delay, so a slower one delivered an outage's beats. | Such a stream gets no delay from its rhythm. |
| `an-edges-own-copy-*` | An edge's two frames passed for two carriers' copies, so a hand-off was blamed. | Their gap must be the hand-offs'. |

For the second line we first doubted only twins whose gap equals the carriers' difference. That left `a-twins-two-copies-*` wrong, since the pairing allows any delay between the two.

A traffic generator's stream also left 6 of 172 losses unknown near its capture's start. Checksums that agreed by chance were not tied there, though the other ties showed the delay.

## Figures

One run each, before → after. The changes were not measured apart, but for the mixes above.

| Mixes | With a wrong row | Owed losses found |
|---|---|---|
| 300 with a heartbeat, seen while tuning | 3 → 0 | 85.146 → 99.997% |
| 600 more, of which the 5 wrong ones were seen | 5 → 0 | 92.3 → 99.993% |
| 300 more, not seen. One of the three was mended afterwards. | 3 → 3 | 91.387 → 99.995% |
| 400 with a trailing tap | 5 → 1 | 99.112 → 99.797% |
| 401 thin ones with a leak and twins | 9 → 7 | 99.900% in both |
| 400 ordinary ones with copies | 0 → 0 | 99.992% in both |

## Rules that might go

Each was switched off alone. None was deleted.

| Rule | Without it |
|---|---|
| `shortcuts` | No matcher test or mended mix fails. The mixes with a leak are as often wrong, and decide 90.07% of packets for 90.15%. `matcher_bench live` took 5.7, 4.8 and 5.2 CPU seconds, against 4.9, 5.0 and 5.3. A lane behind NAT, where it takes every packet, was not timed. |
| `doubt_copies_in_a_torn_run`, `doubt_surplus_copies`, `arrive_as_one` | No matcher test or mended mix fails. No fresh mixes were tried. |
| `rhythm`, `doubling`, `twins_mingle`, `surplus_may_be_twins`, `are_a_habit`, `gather_carriers_copies` | From 1 to 7 of the matcher's tests fail. |

## Left

All but the first line have since been [mended](untrue-reasons.md), and that entry settles the rules above.

| Mixes | What is wrong |
|---|---|
| 62000365, 52005775 | A limit. The first tap misses a twin, its sibling is lost, and no neighbour makes the delay odd (`test_a_lost_packet_whose_twin_the_first_tap_misses_looks_delivered`). In the second, the tap has a notice. It is now heeded there too, at the cost of a thin lane's lone packets beside a leak (`mended_mixes/a-noticed-tap-*`). |
| 52007811, 52002009 | Beside a leak, delays in `egress` are about 10 µs outside their bound, or good clocks are degraded. We think that hop samples pair two packets of one run. Not traced. The tests are `tests/known/mixes/k16-a-leak-*`. |
| `k16-a-fast-beat-hides-*` | False loss and a double count in a capture's first second. The edge's probe has not yet stated its habit. |
| `k16-a-lost-beat-takes-*` | One lost beat is delivered in `ingress`, as an outage ends. |
| 52005315 | False loss at a leaking hand-off, where packets take two carriers. It was right before and after these changes alone, and is wrong in 0.6.0 and beside later changes. Not traced. |
| `clock-contradicted-at-16-sites` | Two seeds gave 50 delays outside their bound, and 284 untrue reasons. Not traced. |
