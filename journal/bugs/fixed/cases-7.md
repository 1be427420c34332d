# cases-7: more flows are sampled whole or not at all

State: fixed.

A model tester found it, and read the cause in the code.

- **Promise:** P8, P10; B48. Sixty flows of 480 distinct packets are due 30 samples each at 1 in 16.

| `--kind` | 0.7.0 | 0.6.0 | Known |
|---|---|---|---|
| `pings`: IPv6 pings that differ only in their ID | No sample in any of the 60 | 20 to 41 each | Not in B48 |
| `acks`: IPv6 ACKs, twelve to a tick | 0 to 60 each, and 4 flows have none | 18 to 48 each | docs/selection.md |
| `tail`: a counter beyond the hashed bytes | 58 have none, and the rest all 480 | 57 have none | B48 |

- **Cause (read):** src/packet/core.cpp:75-78 drops TCP's numbers, and line 91 an echo's ID, whether or not anything else varies. The core has no addresses, so all hosts that send the same bytes are passed over together.
- **Rule:** distinct packets get their own draw, or the row says that some traffic had none.
- **Elsewhere:** constant TCP polls over IPv6 with no timestamps got 0 samples of 11,000 (0.6.0: 690), and so did datagrams that differ only in length. B48 names both.

**Test.** `tests/finds/sampling/flows_sampled_whole_or_not_at_all.py`.

**Fix.** The rule's second half now holds at a fixed rate too: a path whose samples stand for far too few of its packets has `inconclusive`, and that second counts against a report's coverage. The test is `test_a_path_whose_packets_mostly_had_no_draw_of_their_own_says_so`.

**Cost.** A path that is mostly one constant flow needs a watch before a report can say `met`.

**Last fix.** The packets still get no draw of their own ([K62](../K62.md)), but the probe [counts them](../../undrawn-packets.md) at any share. The script now asks for the rule's second half. `pings` has 28,257 of 28,800 as `undrawn`, and `tail` 26,121 of 27,840. The bursts of `acks` each get a fair draw, and `companions` allows for them.
