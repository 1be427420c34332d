# lanes-10: One-way flows through a full proxy, or a NAT to a high port, were 100% lost

State: fixed.

Found by a model tester. Only local frames to the very same address and port counted, and only if that port was the lower one.

**Fix.** A probe also counts local frames between hosts that have sent 8 one way and none back, by destination port alone. They count if they are enough to be all that such ports lose.

**Failed attempt.** Letting any such frame count hid a quarter of a black hole, since a few local flows always begin one way.

**Cost.** A table of 256 KiB, and about 6 bytes a batch for each such port.

**Mended later.** Under six missing samples in 5 s were still lost. A probe now also counts a client's first frames if it has no answer within 150 ms. They excuse so few packets to a port of which nothing gets through, if one came when each was due ([fresh1-1](fresh1-1.md))
(`test_a_thin_flow_through_a_full_proxy_is_not_loss_but_one_that_is_dropped_is`).

**No fix** if the proxy changes the destination port too: nothing then ties its frames to the lane, and any local sender gives the same (`test_a_proxy_that_changes_everything_and_a_cut_give_the_same_captures`).

**Test.** `test_disguised_flows_are_not_lost_and_hide_no_loss_of_others`.
