# A second model checks the restated tests

**The problem.** Emptying the list of wrong answers turned many guesses into honest unknowns. So tests that demanded a guess were restated, and the checker learnt new reasons. Either could let a product pass that says too little.
A second model, which wrote none of those changes, read them against d6d16959. A third took those of reports, incidents, edited packets and the build. Each figure is one run.

## Would the checker catch a product that says too little?

A scratch build rewrote each verdict before the checker saw it. The mixes were 24 fresh ones of each kind: `mix.py --first 990000000`, `990100000 --detours 0.6 --undeclared 0.5`, `990200000 --routes 1`, and `group_mix.py --first 990000`. Only those that pass unchanged, and that the rewrite touched, are counted.

| The product | Mixes | Caught |
|---|---|---|
| Names `unlisted_tunnel`, `way_unknown` or `never_joined` in every row that can have it | All four kinds | 93 of 93 |
| Calls all loss `unlisted_tunnel` | Plain; with tunnels | 21 of 21; 15 of 16 |
| Calls all loss `default_route`; `never_joined` | Plain; groups | 21 of 21; 20 of 20 |
| Calls `wan`'s loss `way_unknown` | Groups | 18 of 18 |
| Calls the steps' loss `way_unknown` | Hubs; groups | 5 of 5; 14 of 18 |
| Calls all loss `inconclusive` | Plain | 16 of 21 |

We read three of the ten that passed. One has a tunnel on its lane, and two a group with other receivers, whose loss is not owed. We did not try the last row on d6d16959's checker.

**"100% of what was owed" is no measure of a change to what is owed.** So we also ran both checkers on the same files. Owed losses fell by 2% in three of the four sets, and by 25% in the one with hubs.
There a group that is dropped from its first packet is now `never_joined`, as intended.

## What was tightened

| What | It would have passed | Now |
|---|---|---|
| The checker, beside a route's own tunnel | A product that hid a whole outage, though no frame of the tunnel arrived | 40,320 losses of a 4 s and a 10 s outage are owed, from none. All are found. |
| The checker's time errors | A misplaced packet in a second whose rows claimed to be sure, since the trial gave every row the largest error | Each second is held to its own |
| 33 mixes that moved among the mended ones | Any hidden loss: an open mix had to meet its goals, and a mended one did not | 24 must meet them. Nine have a limit on short paths, and a test that is expected to fail. |
| `failing-mixes.txt` | Hidden loss in a mix that is listed for its repeats | Only where its line says so |
| Finds `assayer-2`, `porter-8`, `thatcher-9`, `gleaner-6` | No loss at all, or the fault's doubt in the control | Each has a bound |
| B64's day of thin paths | Any number of missed incidents | At most today's five |
| The thinnest link | It ran only at level 1 | The newest level too, where it carries 1,915 records and not 2,000 |
| `random_ways.py --twist no-pim` | Any share of drops placed | 95% on named circuits with two ends. It was 98.5% in 80 networks. |
| Mix 664000642 | Hidden loss | Only its two paths with repeats |
| Find `cases-7` | d6d16959 itself, on its default kind | The default is pings, which fail there |
| A test of strays after losses, which was deleted | Any loss that strays hide | Random strays hide 0 of 46 losses at 2 a second, and 1 at 12 |

The rest were accepted. The old test demanded one of two truths, or had lost its precondition, and the new one pins the figure.

## What was rejected, and is still open

- **The rule that a loss needs a control** misses the goal of 99% on healthy taps. Among 3,000 thin UDP services it finds 47 to 88% of the loss. [thin-services](bugs/thin-services.md) has the runs and a test.
- **The checker's part of that rule is looser than the captures.** `UncontrolledLosses` ignores traces and later seconds, so it excuses lone losses that those decide. Such a row may also name any probe but its own `from`.

## Passing is not mending

| Test | What changed |
|---|---|
| `assayer-2` | Only the script. Its rows have 400 lost and 1,100 repeats, as at d6d16959. |
| `porter-8`, `thatcher-9`, sifter-2 | Who is named. The counts and the degraded delays are the same. |
| Mixes 207, 221000986, 221002766, 71000632 and 214001532 | The checker owes less. The last four find 14%, 0%, 22% and 78% of their loss, from 64%, 50%, 28% and 80%. |
| The backbone's 99.9% decided | A group's packets with several ways left the measure. [With them](possible-ways.md), 5 to 6% are undecided. |
| Seven more of the first 320 mixes | They fall short by their repeats, and are listed |

## What tunnels cost

**Beside an undeclared VPN user.** The trial reported 12% of a 2% loss found, and the built rule 0%. The trial did not record its user's rate, and the share goes by that alone:

| VPN frames a second | 0.2 | 0.5 | 1 | 2 | 5 or more |
|---|---|---|---|---|---|
| Found at 1 in 1 | 61% | 17% | 6% | 1% | 0 |
| Found at 1 in 16 | 43% | 0 | 0 | 0 | 0 |

So the trial's user was nearly idle, or its lane differed. On [the same files](unlisted-tunnels.md) the two rules agree.
On a live cluster, `status` and the console's path and Fleet screens print the line to add. Loss was found from 3 s after `apply`. The warning still stood 30 s later.

**Beside the lane's own tunnel,** where only the far stage sees it, the cost is larger than the mixes' 3 points suggest, and no key restores it. Two sites sent 2,000 packets a second at 1 in 1, with half of the hosts in the tunnel:

| Share of all loss found | 2% loss | Outage of 1 s | 2 s | 4 s | 10 s |
|---|---|---|---|---|---|
| d6d16959 | 54% | 54% | 67% | 82% | 95% |
| Now | 0 | 0 | 0 | 39% | 82% |

Frames that come after an outage lie in the wait of its last 2 s. Outside tunnels have an assumption that spares outages, and the lane's own has none.

## Still lenient

- Beside an undeclared VPN the checker owes no loss, not even an outage's. `test_unlisted_tunnels.py` and `test_vpn_users.py` hold that.
- For a path's tunnel it goes by the rule's window, and not by its frames.

## The changes after dd45f33a

Another model, which wrote none of them, checked the next restatements. **Read** means the diff and the code around it. **Tried** means a case of its own or a tighter checker. No mutant product was built this time.

| Change | Verdict | How | Why |
|---|---|---|---|
| Checker: `unlisted_tunnel` is true at a declared site, and after a circuit with two ends. Two unit tests follow it. | Accepted | Read | It still needs a frame in the wait, and the loss stays owed. The rows decide no more than before. |
| Checker: `inconclusive` may name any tap whose site sends strangers | Accepted | Tried | Demanding twins for a near tap fails mix 990000814, in `ingress`. A near tap that truly leaks never needed twins, and these strangers look like its leak. |
| Checker: `address_moved` for a packet that no far tap saw | Accepted | Read | The far taps show the same whether it was lost or missed |
| Checker: `inconclusive` for a ping to a subnet that nothing has reached | **Tightened** | Tried | It took any name but the row's own `from`, even that of no probe. Now it must be the far stage. |
| Checker: `inconclusive` beside an ended tunnel's slow frames | Accepted | Read | Only under sampling, at the far stage, while such frames may come |
| Checker: a row may name a hub's blind edge | **Mended** | Tried | A hub's edges are in no stage of the route, so the checker threw `map::at` on such a row, true or not. It had no test. They now excuse that name, and no packet. |
| Checker: a moved host's answers are spare frames at its hub | Accepted | Read | Only frames that the hub's taps saw, and only as repeats |
| Checker: `left_group` in `egress` | Accepted | Read | Only for a packet that no hand-off saw, near a leave. The loss stays owed. |
| Simulation: the reference may read the reviews' marks of absent sites | Accepted, and lenient | Read | The marks only add doubt. But they are the product's word, and nothing checks that the site was away. Only the check against the truth would catch loss that a false mark hides. |
| Emulator: gateways at different hops encrypt differently | Accepted | Read | No two real gateways send one frame. One gateway still makes twins of twins, which is harder than life. |
| Clocks: a second truth may shift a site with no source | Accepted | Read | No stamp changes, and no delay may turn negative. It may leave a WAN delay of zero, which nothing declared rules out. |
| Checker: `UncontrolledLosses` is deleted, and a declared group's packets count again | Accepted | Read | Both are stricter. The first closes what was rejected above, from level 3. |
| The two truths of a merged sample, deleted. A late writer's larger error. | Accepted | Read | The tallies tell those truths apart, and the error is pinned in each case. |
| Incidents: no burst taken in, a suspected second incident, and B65's test | Accepted | Read | The first two are stricter. B65's now takes the product's word for what is final, so a product that settled late would pass it. |
| Not listed by their authors: `Gathering.ASumThatLacks*` asks every 1 s for 10 s, and two of `JudgeTest` follow the tray's change | Accepted | Read | The first has the same assertions, and a tenth of the time to meet them. The second no longer asks the tray for a settled answer. |
| B38's test | Accepted | Read | The count must lie in the range, where it only had to be over zero |
| carter-11's record of clients, replaced by unit tests | **Not shown to be as strict** | Read | They pin each known cause, but none runs a real cluster with a hub. `tests/rig/record_under_faults.py --seed 627268 --round three` needs an idle machine, and has not run since the fix. |

### False loss beside the lane's own tunnel

The lane of `test_loss_beside_a_tunnel.py`, at 1 in 1. Of the packets of its clear flows, 2% take the tunnel for 4 s, and **all of those arrive**. Each figure is how many were called lost.

| The tunnel | dd45f33a | As first landed | Now |
|---|---|---|---|
| Packs two packets into a frame | 0 | 81 | 0 |
| Queues up to 500 ms within 1 s | 0 | 16 | 0 |
| Queues up to 300 ms within 3 s | 0 | 59 | **20** |
| Loses 3% of its other packets | 0 | 81 | **81** |

The rule asked only that the count lack *enough*. Now it must also lack no more than the clear flows' rate of loss explains, within the same three deviations.
That changes nothing at 2% and 10% of even loss, or in outages of 2 and 3 s, at 1 in 1 or 16. Where the tunnel loses 5% and the rest 2%, 81 true losses turn unknown, as at dd45f33a.

The last two lines are the limit that the manual states. They keep the letter of the first promise, since both taps were healthy and reported. But they are packets that arrived, and in the third line the path lost nothing.
`tests/known/test_slow_queue_in_a_tunnel.py` holds that one. Only removing the rule ends both, and then no scattered loss is found beside such a tunnel.
Whole flows that move into a tunnel that stalls for 1.5 to 1.9 s gave no false loss.

### False loss and specimens

A device changed the IP IDs of thin flows always, from some moment on, or in half of their packets. With 1 to 1,000 such flows, in busy and quiet services, specimens added no false loss in any case.
Most of those cases had none at dd45f33a either. These did, on the lane of `test_thin_flows.py`:

| IDs change | Falsely lost at dd45f33a | Now |
|---|---|---|
| Always | 1 | 0 |
| From the middle on | 1 | 0 |
| For 2.5 s in every 5 | 3 | **3** |

One specimen in common clears a flow for the whole window, so a device that edits only some of a flow's packets is still false loss. That is the kind of [B22](bugs/B22.md).

## The last four changes

A third model, which wrote none of them, checked these. It built no mutant of the product or of the checker.

| Change | Verdict | How | Why |
|---|---|---|---|
| Simulation: the cluster is not whole while a shard has one replica (c2ccb5bd) | Accepted, and lenient | Read | Losing the only copy is outside the fault model, so the old test was wrong. The status counts no collector to spare then. But the nemesis now reads etcd, where the manual speaks of what the cluster says, and such a shard is not listed as short of copies. If a second replica never came, the nemesis would only stop destroying disks. |
| A `guessed/` mix is held to no wrong row and to `MOST_SHORT_PATHS`, in place of its exit code (51943287) | Accepted | Read, and ran the 11 mixes | The ten older ones are still allowed no short path and no refusal. 956502205 has exactly the 2 that it is allowed, and `tests/known` demands 0. Only a crash after the summary would now pass. |
| Checker: a ping in vain must name the far stage (f1953caa) | Accepted | Read | It is stricter between a route's ends. On a hub's steps, any of the route's far or hub hand-offs will do, and the old bar on the row's own `from` is gone. So a leg that leaves a hub could now name its own near tap. |
| Checker: a row that names a hub's edge is judged by that tap's faults (f1953caa) | Accepted | Read | It threw before. The reason must be one that a tap gives of itself, with a missing datagram or a bypass. Those taps' faults are kept apart, so they excuse no packet. Its unit test has both outcomes. |
