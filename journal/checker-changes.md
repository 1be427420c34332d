# How much of the gain is the checker's

**Problem.** While wrong rows were fixed after 0.4.0 (11fbd69), the checker, the emulator and some tests changed too. The rule is that
a test gives way only to one as strict, and that a wrong row is excused only as far as a test builds a second truth with the same
captures. A model that wrote none of the changes held each against that rule.

**Method.** 0.4.0's matcher cannot read today's batches, so each change was undone instead, by a switch that was not committed.
All runs are `sojourn scenarios FILE... --seeds 1 --one-in 0` at 6923dcd, on that commit's mixes from number 3100000. Single
switches ran only on the mixes that undoing everything had changed.

| Of 3,000 mixes | Wrong | Short |
|---|---|---|
| 0.4.0, with its own checker | 81 | 232 |
| 6923dcd | 4 | 68 |
| 6923dcd, with the excuses and the tunnel change undone | 55 | 110 |

- Of the 78 mixes that ceased to be wrong, 14 need a change to the checker or the emulator. Up to 8 more had sliced samples, which
  0.4.0's emulator got wrong. That leaves 56 to the product.
- The other 37 of the 51 were right on 0.4.0. They now say `inconclusive` of a far tap, which the old checker never allowed for its own faults.
- Of the 178 mixes that ceased to be short, 42 did so only by an excuse. 14 others became short.

## The checker, the emulator and the mixes

Counts are the further mixes that fail without the change, of the first 3,000 and of 10,000. In all, 10,000 have 138 more wrong than
14, and 138 more short than 209.

| Change | 3,000 | 10,000 | Verdict |
|---|---|---|---|
| `inconclusive` may name a troubled far stage | 37 wrong | 104 | A true reason, but it let a healthy tap be named alone. **Narrowed.** |
| It may name a far site that sends strangers | 4 wrong | 10 | It held at any time. **Narrowed** to the time that a verdict reads. It still blames a healthy tap's site, and needs no second truth only because the losses stay owed. |
| Either of those two | 44 wrong | 121 | |
| A leak with few telltales may be loss | 3 wrong | 6 | It allowed one telltale, and its test has none. **Narrowed**, and the test now has IPsec too. **Still wider:** it looks only 1 s either way. At 2 s, mix 3102209 is wrong. |
| A moved subnet with no answer may be lost | 0 | 1 wrong | As wide as its test, but the captures are the same **only at the path's two sites**. The new home's taps see the packets. |
| A wrapped packet follows its tunnel | 5 wrong | 10 | Right: no router reads the address inside. |
| A stray excuses a loss though nothing is undecided | 21 short | 62 | Right, since decided twins masked the packet. It also excused a second packet. **Narrowed.** |
| The WAN's copy of unseen or rewritten bytes may be in `sent` | 13 short | 46 | **Wider than its tests.** They build strays, blind taps and a ping behind a NAT. Without the rewritten copies 18 of 10,000 are short, and without a second carrier's, 2. |
| A tap's rare copies on a thin lane may be in `sent` | 8 short | 30 | **Wider than its tests.** It covers the whole run of a tap that ever overruns, and ignores streams in the lane's rate. Held to the rule's window 8 of 10,000 are short, and with streams counted, 1. |
| Reasons may lie 4.25 s back, or 12.25 s for `inconclusive` | 0 | 0 | Right: a verdict reads that far. |
| `not_capturing` allows for the axis's error | 0 | 1 wrong | Right, for the same reason. |
| Reasons allow for the errors that probes state | | | Right, and only in the simulation. It trusts the product's own figure, and has no unit test. |
| A wrapped ping still bypasses the far stage | | | It made `address_moved` true at a hand-off that the router is behind. **Narrowed.** |
| Packets are bent only for taps that exist | | | Right. Not undone. |
| A late heartbeat takes 2,345 ms, not 2,300 | | | Wider than its second truth, which needs a lost beat. It hides nothing in the 183 such mixes of 30,000. |
| Slow slews, steps and sliced samples join the mixes | | | Harder, but 83,333 ppm is drawn half as often or less, and at least 48 of the 320 mixes of `make test` are new ones. **Steps are left out at 2.5 samples a second, where they are known to give wrong rows.** |
| Mixes at 4,000 packets a second also make the unsampled packets | | | Truer and harder. At a0d1abd, 5 of 378 such mixes have false loss with it and none without. That began at 5534848. |
| `emulate check --dead` owes no records of a killed probe | | | Right: the simulation's rule for an absent probe, from 1 s before the kill. |

The first four narrowings fail none of the 10,000, and the wrapped ping's fails none of the mixes tried. What is still wider was left,
because the product fails without it. Those are faults to fix, not limits.

A leak can be excused at length: mix 3102909 has 768 rows of false loss, since all that its leaky tap sends on is wrapped.

## Tests

| Test | Change | Verdict |
|---|---|---|
| Five of `AnchoredSites` | Thin hops' bounds grew: 118 to 154 µs at 10 packets a second, and under 400 to under 750 µs at one | Looser, and rightly. The old solver fails the new slew test at each rate and window, in 8 to 89 of 1,000 seeds. Some thin hops are now degraded. |
| `Rewriting.OneStranger...` | At 1 in 16 a stranger excuses one packet, not four | As exact |
| `WitnessesGiveWay...`, `AskForFewLargePages...`, `ClaimsNeitherWeights...` | New figures for new behaviour | As exact |
| `DropsTheReader...`, `LostBlocks...` | The same assertions in a new setting, and a new test for the new behaviour | As strict |
| The console's `ailing` | It waited for an empty ranking, which was the bug | As strict: only its wait changed |
| The codec's random witnesses | One kind each | As strict: two flags now mean a third kind |
| The simulation's audit | Untrue reasons count under wrong clocks too | Stricter |
| The simulation's planted bugs, the backup's orders, format versions, moved tests | Follow the code | As strict |

No named scenario changed, and no test of 0.4.0 was deleted without a successor.
