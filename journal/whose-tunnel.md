# Whose tunnel is it?

**Problem.** Of [3,000 mixes](closing-wrong-answers.md), 50 had false loss, nearly all beside a tunnel. Tuning the odds mix by mix had not generalised.
Printing why each falsely lost packet had been called lost gave these classes.

| Class | End |
|---|---|
| The flow had an alibi from a match that was a twin's. Within a site, the clocks' error let the twin seem to arrive before it left. | Such matches are dropped. Close matches are no alibi for a flow that has lost a run of packets beside cover. |
| A new tunnel took no more packets than chance would lose | No test of chance, if the lane lacks a packet for each of its frames (`whose_tunnel.h`) |
| A slower tunnel met an outage at another time than its packets left | An outage is no alibi while the lane's own tunnel brings frames |
| The reports cannot tell | Six mixes were thought so. [Five were not](#a-second-reading). |

Each tunnel is now judged alone, where all new ones were summed. The reports needed no new field.

## Results

Each is one run of `sojourn scenarios FILES --seeds 1 --one-in 0 --strict-seconds`. "Before" is c1abcd0a, or for the 3,000 the earlier run at 91d03b3b.

| | Mixes with false loss (rows) | With an untrue reason (rows) | Hidden losses |
|---|---|---|---|
| The 3,000, used for tuning: before | 50 (1,116) | 26 (1,333) | About 13,500 |
| After | 6 (78) | **29** (843) | **About 19,800**. 0.6.0 hid 31,200. |
| 400 from 160000000 with `--detours 1`, not seen: before | 21 (313) | 2 (6) | 1,090 |
| After, at first sight | 7 (116) | **11 (179)** | **1,438** |
| With two of those mended | 5 (101) | 11 (179) | 1,442 |

The 3,000 ran in two parts: the 964 with IPsec or a move at about a1622871, and the rest one step earlier. 500 more, from 131000000, were used for tuning too.
In 48 plain networks with a steady VPN of 0.5% or 5% of a site's packets, all 24,002 losses were found.

The price is `inconclusive` on a lossy lane, when a third site's new tunnel brings about as many frames as the lane loses. One tuning mix went from 436 such rows to 1,148.

## Steps

| Step, each including those above | Of the 50, with false loss |
|---|---|
| Twins within the clocks' error, and every new tunnel counts | 25, and untrue reasons rose from 1,333 rows to 2,175 |
| Only a tunnel that the lane's missing packets explain; flows that changed their way; outages | 6, with 752 such rows |
| A lone frame does not count, nor a tunnel that begins with the lane's traffic | 6, of which one is another mix |

## What failed

- **Counting a lone frame.** A VPN with a frame every 5 s then hid up to 46% of a thin path's loss.
- **Letting any thin tunnel on the lane lift an outage's alibi.** Two of the first 320 mixes fell short. A tunnel between the sites' addresses must bring half as many frames as are missing.
- **Frames' exact times and sizes** were not built. Carriers and queues blur the delay, and records have no sizes. Times might tell a third site's tunnel on a lane that lists every packet.

## A second reading

Any tunnel's frames could be a VPN user's, so two truths with the same captures are easy to build. They do not show that a mix is such a case.
Printing each tunnel's frames beside the lane's missing packets, slot by slot, showed that the reports held a sign in all but one.

| Mixes | The sign that was passed over |
|---|---|
| 120000709, 120001219, 160000075 | A flow's answers came in the clear, but a steady tunnel had just as many frames as the absent flows had packets |
| 120000003, 160000032 | The tunnel fitted the missing packets, and was refused only for beginning with the lane |
| 160000105, 160000311 | A thin tunnel's frames came only in slots in which a missing packet was due. Summing all tunnels, or a longer delay, had blurred that. |
| 160000311, 170000146 | Two probes each saw one frame, a second or more apart, and that passed for a lone frame |
| 170000122 | A burst of loss just before a new tunnel outweighed it |
| 150015298 | The lane's tunnel brought frames just when the last packets of an outage were due |
| 160000109 | A moved subnet had always answered in the tunnel, so the tunnel's earlier frames were not somebody else's |
| 120001534, 120002690 | The tap was caught just before the outage or failover, in slots that a busy lane did not read |
| 131000184 | A twin left unlisted, and its arrival gave a flow an alibi. And a clock stepped before its capture's first shared packet: those rows are as far off as before, but now state it in `time_error_ms`. |
| 92000236 | The end of an outage, just before a tunnel took all, passed for ordinary loss at odds of 11 to 1. A run with no match now adds at most 20 packets to those odds. |
| 92000011 | A limit: each lane's new tunnel brought one frame, as a keepalive would. |
| 91000002 | A sender behind a public NAT moved to a third site, and its destination seemed to have. A host that gets packets in disguise is now `inconclusive`, and not `address_moved`. |

| Set | Mixes with false loss, before and after | Hidden losses |
|---|---|---|
| The 425 of the 3,000 with a public tunnel, before the last two rules | 5, then 1 | 8,239 both times |
| The 107 with a tunnel on the lane and an outage, the same | 0 | 2,299 both times |
| 200 from 170000000 with `--detours 1`, not seen | 3 at first sight, which were wrong before too. Two gave the last two rules. | 1,771 |

The whole 3,000 were not run again, and no hidden loss was won back. Counting a tunnel that began one slot into the window as beginning with the lane took mix 120001158 from 22 untrue rows to 110, so it takes a second.

## What is left

| Mixes | End |
|---|---|
| 120001241 | A limit, built in `test_cover_limits.py`: one packet in a new tunnel |
| 170000171 | The same: a flow that crosses beside the lane's steady tunnel loses a few packets to a tunnel |
| 120001158, 120001335, 120001594, 120002769 | The same, the other way: by chance, real loss beside a steady VPN is beyond the odds or keeps time with it, and is `inconclusive` |
| 120002597 | [Since fixed](untrue-reasons.md#a-second-pass). We guessed that a subnet's last packets before an outage were lost by chance. In fact a twin made the path seem open during it. |
| 120000744, 120002020 | Open. Healthy hand-offs are named as `inconclusive`. Both need a tunnel that begins between the site's edges and its hand-offs. |

## Rules deleted

Of the [ten that might be needless](cover-tail.md), six went: `are_slow`, `are_seen_to_end`, `fill_a_hole`, `answered_at_first`, `askers_hear_strangers` and `has_stopped`.
Their removal gave no new wrong mix in the 3,000, or in 1,000 thin ones with moves or leaks. That is only 117 lines, and the new rules add more.
`fill_a_hole` came back: without it, a tap that is blind for 200 ms is only `inconclusive`.

| Kept | Without it |
|---|---|
| `mark_moved` | Mix 150007134 gets untrue reasons |
| `shown_sound_at`, `mark_elsewhere` | With these and 13 others off, 2690's false loss doubled and a unit test failed. They were not swept alone. |
| `keep_to_lossy_flows` | No mix edits data, so a sweep says nothing of it |

## Quiet flows in a steady tunnel

Mix 191000015 called two samples lost, of flows that had been in a steady tunnel for 6 s, beside 10% loss. It passed for a limit, but one of those flows had lost
all 8 of its samples. The long look back was taken only to refute cover that the usual window had found, and that window had too few samples to find any.
It is now also taken when the lane lacks a packet for each of the tunnel's frames. Each variant was run on `mix.py m 400 --first 201000000 --detours 1`, where 191 of 8,496 paths fell short before.

| Which packets that look may excuse | Wrong rows in the mix, of 2 | Short paths |
|---|---|---|
| Any | 0 | 194 |
| Those of flows with no match and 6 missing | 1 | 191 |
| Those of flows with no match and 2 missing (chosen) | 0 | 191 |

## Two smaller bugs

**A quiet flow's IP IDs are changed.** A UDP flow that loses several samples and matches none now looks 12 s further back for a stranger.
Under 20 keys, false loss fell from 58 samples of 196 to 27 at 5 packets a second, and from 29 of 43 to 25 at one a second.
A lone missing sample gets no such look, since every lossy lane would then read far back in every second.

**`public-nat` at 16 sites.** As the traffic ebbed, one last clump of frames made a pause pass for a blink of the tap. Frames must now resume as densely as before. Twelve seeds have no wrong row.
