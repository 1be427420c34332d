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
