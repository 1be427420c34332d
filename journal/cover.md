# Traces and cover

**Problem.** Ten rules guessed whether a NAT or tunnel had taken a missing packet, because the two ends sampled rewritten packets independently. Each fix of one side's error made the other's:
[K19](bugs/fixed/K19.md), [fresh4-7](bugs/fixed/fresh4-7.md), [fresh9-3](bugs/fixed/fresh9-3.md), [lane-failover](bugs/fixed/lane-failover.md) and [reference-reason](bugs/fixed/reference-reason.md). Of 200 mixes with a tunnel or a failover, 96 had false loss.

**Design.** Probes now select by a packet's core, so rewriting is a fact to look up (`rewritten.h`). What leaves no core is cover, and one class weighs each kind of it (`cover.h`).
Strangers that keep a flow or an end are weighed by their kin (`edited.h`). The network file declares nothing, since no listed bug needed that.

## Results

`scenarios/mix.py DIR 400 --first 94000000 --detours 0.5`, not looked at while tuning. The second line has all of this release's changes.

| | With false loss | Such rows | With any wrong row | Short of a goal | Owed losses found |
|---|---|---|---|---|---|
| 0.6.0 | 79 | 7,678 | 82 | 32 | 99.73% |
| Now | 11 | 119 | 14 | 29 | 99.36% |

So more real loss is hidden beside tunnels. Seven of the 11 have 40 packets a second, and nine have a public tunnel. [The tail](cover-tail.md) traces them.
The first 320 ordinary mixes have no wrong row before or after, and find 99.99% where they found 99.96%.

A lane behind NAT at 500,000 records a second took 8,968 ns a record in `matcher_bench live`, on a busy machine. It took 1,956 once a ledger with over 32,768 unmatched packets listed only a sample of them,
and 1,159 once each block kept that sample's list. A tunnel takes 1,182, and a plain lane 61. Each is one run.

## What each step gained

On the 200 tuning mixes, from 71000000 with `--detours 1`:

| Step | With false loss | Such rows | Owed losses found |
|---|---|---|---|
| 0.6.0 | 96 | 28,513 | 99.8% |
| Traces, and a match is an alibi unless the cover rose since | 59 | 3,408 | 99.1% |
| Only matches from while the cover was near its peak count | 51 | 1,825 | 91.3% |
| A packet whose twin crossed may be disguised too | 19 | 836 | 97.3% |
| A tunnel is new or old for a whole window, and only runs outside outages single a flow out | 14 | 385 | 98.0% |
| A new tunnel needs more than chance too | 17 | 434 | 98.2% |
| A repeat is no match, and a blind tap's packets do not count | 15 | 346 | 98.3% |

Switched off alone, at the last step but one:

| Rule | Without it |
|---|---|
| In a failover, close matches are no alibi | 31 mixes with false loss for 17, and 99.5% found for 98.2% |
| A tunnel's flows get no alibi from an outage | No change here. One of 400 other mixes got false loss, so it came back. |
| A moved subnet's answers are no cover | No change here. Another mix hid 7 of a path's 63 losses, so it came back. |

## What failed

- **Letting every new tunnel count.** In 100 plain networks, half with a VPN that starts midway, 21 hid loss. With a test of chance, 10 do. Three hide 43 to 60%: their VPN is as busy as the lane, and starts within 1.2 s of an outage. The others hide under 2%.
- **Letting strangers count whenever they are half as many as the losses.** The `strays` scenario then found 88% at 1 in 16, and now 99.95%.
- **One short rule.** The prototype had 75 lines and no rule for kin. Masked data, a proxy with a public address ([rows-9](bugs/fixed/rows-9.md)) and slower tunnels each gave false loss without more.
  `fate/loss` shrank by about 1,100 lines, where 2,500 were hoped for.
- **Trusting every equal core.** A bare TCP segment's core is little more than its IP ID, so chance pairs gave tunnelled flows an alibi. And two streams that number their datagrams alike have the same cores, which hid all their loss.
  Such pairs now prove nothing.

## Left

The pairs of truths are in docs/matching.md, and `test_cover_limits.py` builds them.
Loss of a lone packet beside a tunnel on the lane is still hidden ([K30](bugs/K30.md)), and so is some beside a VPN ([background](bugs/background.md)).
