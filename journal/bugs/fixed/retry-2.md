# retry-2: In `analyze a b`, one unanswered datagram made a host's answered traffic lost

State: fixed.

Found by a model tester. The fix of [K38](K38.md) caused it: it looked for answers pair by pair, and placed the whole host.

**Fix.** An answer from any host across the path leaves the sender out.

**Test.** `test_two_bare_captures_show_a_sender_whose_packets_were_all_lost`.
