# lanes-10: One-way flows through a full proxy, or a NAT to a high port, were 100% lost

State: fixed.

Found by a model tester. Only local frames to the very same address and port counted, and only if that port was the lower one.

**Fix.** A probe also counts local frames between hosts that have sent 8 one way and none back, by destination port alone. They count if they are enough to be all that such ports lose.

**Failed attempt.** Letting any such frame count hid a quarter of a black hole, since a few local flows always begin one way.

**Cost.** A table of 256 KiB, and about 6 bytes a batch for each such port.

**Left.** Under six missing samples in 5 s are still lost, and so are flows whose destination port changes too (`test_lanes_10_a_thin_one_way_flow_through_a_full_proxy_is_not_loss`).

**Test.** `test_disguised_flows_are_not_lost_and_hide_no_loss_of_others`.
