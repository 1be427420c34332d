# Whose tunnel is it?

**Problem.** Of [3,000 mixes](closing-wrong-answers.md), 50 had false loss, nearly all beside a tunnel. Tuning the odds mix by mix had not generalised.
Printing why each falsely lost packet had been called lost gave these classes.

| Class | End |
|---|---|
| The flow had an alibi from a match that was a twin's. Within a site, the clocks' error let the twin seem to arrive before it left. | Such matches are dropped. Close matches are no alibi for a flow that has lost a run of packets beside cover. |
| A new tunnel took no more packets than chance would lose | No test of chance, if the lane lacks a packet for each of its frames (`whose_tunnel.h`) |
| A slower tunnel met an outage at another time than its packets left | An outage is no alibi while the lane's own tunnel brings frames |
| The reports cannot tell | Six mixes, listed below |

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

## What is left

| Mixes, from 120000000 | Limit, built in `test_cover_limits.py` |
|---|---|
| 3, 1241 | A few packets in a tunnel as old as the capture, or one packet in a new one |
| 709, 1219 | A steady tunnel takes one direction of a flow |
| 1534, 2690 | A tap leaks while the WAN is down, or its site's packets leave in a tunnel |

Mixes 744 and 2020 name healthy near probes as `inconclusive`, and were not traced. Of the five unseen mixes, 105 and 311 are the first limit. The others, 32, 75 and 109, were not traced.

## Rules deleted

Of the [ten that might be needless](cover-tail.md), six went: `are_slow`, `are_seen_to_end`, `fill_a_hole`, `answered_at_first`, `askers_hear_strangers` and `has_stopped`.
Their removal gave no new wrong mix in the 3,000, or in 1,000 thin ones with moves or leaks. That is only 117 lines, and the new rules add more.

| Kept | Without it |
|---|---|
| `mark_moved` | Mix 150007134 gets untrue reasons |
| `shown_sound_at`, `mark_elsewhere` | With these and 13 others off, 2690's false loss doubled and a unit test failed. They were not swept alone. |
| `keep_to_lossy_flows` | No mix edits data, so a sweep says nothing of it |

## Two smaller bugs

**A quiet flow's IP IDs are changed.** A UDP flow that loses several samples and matches none now looks 12 s further back for a stranger.
Under 20 keys, false loss fell from 58 samples of 196 to 27 at 5 packets a second, and from 29 of 43 to 25 at one a second.
A lone missing sample gets no such look, since every lossy lane would then read far back in every second.

**`public-nat` at 16 sites.** As the traffic ebbed, one last clump of frames made a pause pass for a blink of the tap. Frames must now resume as densely as before. Twelve seeds have no wrong row.
