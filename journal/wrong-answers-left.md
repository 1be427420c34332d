# The wrong answers that are left

[The first pass](wrong-answers-first-pass.md) left about 60 items. This page says what a second pass made of them, and lists what is still wrong, worst first.
A model wrote it from each fix's notes. Answers that are merely cautious or late are in [the known issues](../docs/known-issues.md).

## Still wrong

Tests and mixes are in `tests/known`.

### False loss

| Bug | When | Test |
|---|---|---|
| [B27](stream-tallies.md), left | By reasoning: merged segments under heavy loss or overtaking, with no room in the budget, or in UDP | No test |
| [B135, B136](specimens.md), left | Specimens do not fit the budget, or a short edited flow's path loses over 7% | No test |
| [chandler-7](bugs/fixed/chandler-7.md), [gleaner-1](bugs/gleaner-1.md), left | The hub is dark for over 12 s, or too busy to list its senders | No test |

### Wrong rows and seconds

| Bug | When | Test |
|---|---|---|
| Mix 1191000037 | Missed loss and double counts at a hub, in 52 rows. Not traced. | The mix |
| [B38](bugs/B38.md), left | In a cluster, a path that only a hub sees has no rows until a notice reaches its source | No test |
| B54, left | A stream with no source is over 2 s late. The stricter rule hid plain loss. | No test |
| [public-6](bugs/fixed/public-6.md), left | `reordered` in legs and transits | No test |
| A sum that is exported after its seconds have expired | A group can be counted short, with a warning | No test |

### Untrue reasons, and healthy probes that are named

| What | Mixes, or test |
|---|---|
| An untrue reason | 750344, 450107 and 956002015 [in outages](untrue-reasons-in-outages.md); 971000018, 1071000247 and 1091000003 [on steps](untrue-reasons-on-steps.md). All are traced. |
| Good clocks are degraded | 971000126 and 1071000471, [both traced](good-clocks-degraded.md) |
| An untrue `never_joined`, in two rows of a group's first second. Live, in three runs of three. Not traced. | No test. `bench --scenario backbone-undeclared --sites 40 --fraction 0.1 --duration 20 --seed 70233` |
| A chance trace makes one loss `packets_rewritten` | `test_chance_traces.py` |

## Closed as limits

Each is in the manual. Those marked * do not meet the bar of two truths with equal captures, for which unknown would hide plain loss.

| Item | Why |
|---|---|
| [B22](specimens.md) | The whole fix was built. It takes 85 Mb/s of the reference load's 20. |
| [B49](bugs/B49.md)'s two seeds; a wrong `fed_by` that no packet contradicts; a move that begins while a whole hub is dark; a NAT with its like's address | Two truths, each with a test |
| [B19](bugs/B19.md)'s two cases * | Their tests build only the healthy truth. |
| [sifter-6](bugs/fixed/sifter-6.md)'s idle path * | Two truths, but what the other choice would hide is a good clock, and not loss. |
| [B141](bugs/B141.md)'s third site that is cut off * | Waiting would let one site's outage hold up every path. |
| K50, auditor-3, fresh12-4 * | Equal rows. Nobody built equal captures. |
| [B61](bugs/B61.md) * | It does not show in 36 seeds. The one run's cause is not proved. |

## Mended

| Subject | Items | Entry |
|---|---|---|
| Taps | B16, B19, capture-3; most of B27, B54 and public-6 | [Stream tallies](stream-tallies.md), and each bug's entry |
| Edits | B135, B136, B59, and the loss among thin UDP services. The lenient part of the checker is deleted. | [Specimens](specimens.md) |
| Hubs | A host that moves just before an outage, two accused taps, six mixes with wrong counts, most of B38, chandler-7 and gleaner-1 | [Wrong counts at hubs](wrong-counts-at-hubs.md) |
| Multicast | Five group mixes, six faults of fresh networks, a contradicted `fed_by`, and loss with no PIM | [Unseen hubs and silent moves](unseen-hubs-and-silent-moves.md) |
| Fresh mixes | Four with wrong figures, and seed 880000569. Of 22 untrue reasons, four were the product's, seven the checker's, and ten only have a new name. | [A fresh sweep](wrong-mixes-of-a-fresh-sweep.md), [four late failures](four-late-failures.md) |
| Clocks | A short loss wait, and the blame for a lender's drift | [The largest movement](largest-movement.md) |
| Reports | B65, carter-8, glazier-3, upkeep-6, auditor-5, and two incidents. carter-11 has four causes mended, but `tests/rig/run record_under_faults --seed 627268 --round three` has not been repeated. | [Final figures](final-figures-that-stay.md) |

A second model [checked the restated tests and the checker](restated-tests.md), mostly by reading. A third checked its changes, and those of [four late failures](four-late-failures.md). Nobody has checked the checker's new rule for `over_budget` on a step.

## Where unknown still hides much

| Case | Loss that is found |
|---|---|
| The lane's own tunnel, which only the far stage sees | No scattered loss. [A rule that found some](loss-beside-a-tunnel.md) gave false loss, and was removed. |
| An undeclared VPN user | No scattered loss from 5 frames a second. All once it is declared. |
| The twist `restart`, on shared or unnamed circuits | 50 to 56% on their own step |
| The backbone with no `fed_by` | 81%, with 6% of packets undecided. With it, 97% and 0.03%. |

## The closing sweeps

| Sweep | State |
|---|---|
| 2,000 random networks, and 3,204 with twists | Six faults, all mended. 600 fresh ones then had none. |
| 800 group mixes | One untrue repeat, mended |
| 1,000 `routes` seeds | Only 300 ran. Five failed, of which three are mended, and two have a short leg. |
| Ten backbone runs | Nine ran, on one seed at three sizes. One size has the untrue reason above. |
| 3,000 mixes | Not run again. Each fix had a smaller sweep. |
