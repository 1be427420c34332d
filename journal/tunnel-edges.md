# False loss at the edges of tunnels

**Problem.** Eleven of 1,200 [fresh mixes](fresh-mixes.md) with a detour had false loss, and none was traced. Nine had causes in the [cover rules](cover.md), and two are a limit.
Mending those nine changed nothing in the next 2,298 mixes, which had 17 with false loss before and after. So those were traced too, and a third set was kept back.

## Causes

Each mix is in `tests/system/mended_mixes`. With any one fix switched off in an early draft, the mixes beside it were wrong again.

| Class | Cause | Mixes |
|---|---|---|
| A slower tunnel meets an outage at another time | A gap of 40 ms in its frames passed for the outage. It must now stay dry for longer. | 212000315, 471 |
| | Its frames from within the outage held none of the outage's first packets, or of its last | 212000360, 213003225 |
| One false match was a flow's alibi | Probably a chance trace in one mix, and a twin that the first tap missed in the other | 211000181, 660 |
| Sums took in what could not be in the tunnel | A moved subnet's packets made it seem too thin, or loss seem common | 213000112, 655, 213002575 |
| | Frames whose packets left unseen made it seem a third site's | 213002840, 939 |
| | Loss in flows that cross blurred its timing | 211000148 |
| A ceiling served as a floor | With no match, each packet was taken to make four frames. So no tunnel could hold half of a lane that it had whole. | 211000593, 669 |
| Two frames passed for one | A blind spell lay between them, or two probes saw one each, 750 ms apart | 212000135, 213003609 |

191000050 had missed loss, and looked like the limit "A first tap misses a twin". It is none: the site's hand-offs showed the edge's leak, but an outage took those strangers before the last stage.
A thin lane with twins now asks the hand-offs too, if over a quarter of its packets are missing.

## Results

All are `--detours 1`, run once at 949eaedc and once with the fixes of 4ad8e59c. The last two sets are those of 4,000 mixes that have up to 400 packets a second and no flood.

| Mixes | With false loss | With any wrong row | Owed losses found | Owed packets decided |
|---|---|---|---|---|
| 1,200 from 211000000 and 212000000, tuned to | 12, then 3 | 36, then 27 | 98.557%, then 98.551% | 99.9657%, then 99.9656% |
| 2,298 from 213000000, tuned to | 17, then 10 | 59, then 53 | 96.713%, then 96.688% | 99.9033%, then 99.9026% |
| 2,327 from 214000000, kept back | 32, then 25 | 85, then 79 | 98.147%, then 98.146% | 99.9455%, then 99.9454% |

So a little more loss is hidden, and only a fifth of the unseen false loss ended. 213002678 gained an untrue `inconclusive`, which 2ebd382a removed.

## What failed

These were counted on the 75 tuning mixes that the fixes touched.

- **Distrusting any two matches among 20 missing packets each** hid 26 losses. The match must now have a run on both sides.
- **Letting a frame at an outage's end stand for 16 packets** hid 84. It now stands for 4.
- **Leaving out all frames of the window's first second** hid 74, and let a third site's tunnel pass for the lane's own (213003774). Each half of the present condition did that too, when alone.
- **Timing against absent flows, however many,** tied a steady VPN to the lane (213000901). The tunnel must now bring two frames for three of their packets.

## Limits

These fit the first row of `docs/limits.md`, going by the first wrong second of each. `test_cover_limits.py` builds two truths for each kind, but not for each mix.

- Each probe got one frame at most: 211000050, 212000416; 213000540, 753, 963, 213001785, 213003450; and 15 of the 25 that were kept back.
- The tunnel is steady and takes no more than chance would lose: 213000597, 213002782.
- It carries other traffic too: 213000774, 213002296.

## Still wrong

These are in `tests/known/mixes`, and were wrong before too. The causes are guesses from one look at each.

| Mixes | Wrong | Guess |
|---|---|---|
| 214000288, 214001210 | False loss of up to a whole flow, behind a public NAT | Its traces are ignored as somebody else's |
| 213001976, 214003549 | False loss at a last tap that leaks | Too few strangers show the leak. The first needs no detour. |
| 214001706, 214003869 | False loss in a tunnel that is 600 ms slower | It meets an outage at another time, with too few frames to show that |
| 214001137, 532, 214002230, 214003412 | False loss in a tunnel | |
| 214003472 | False loss and double counts behind a public NAT | |
| 214000720, 214002758, 214003039 | A double count, false duplicates and short counts | |
