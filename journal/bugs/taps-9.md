# taps-9: A few packets from a third site hid some loss of a tap's only connection

State: open.

Found by a model tester. It is the cost of [lanes-15](fixed/lanes-15.md): the probe must doubt a silence for all its lanes.

**Mended in part.** The matcher now asks lane by lane. A blind tap would have left the lane's answers as strangers at the near stage. If they stopped with the silence instead, it excuses nothing.
Over the script's first four seeds, hidden losses fell from 80 of 1,568 to 16.

**Open.** A silence that begins just before a packet's wait ends is too short, in the verdict's window, to show that. Reading further would hold every such row back.

**Tried, and not kept.** A silence that runs to the window's end was discounted as soon as the answers and arrivals had stopped with it, however short it was. The open test passed.
But a tap that was truly blind for 430 ms, just as a packet came 1,970 or 1,990 ms late, then gave a false loss where it had given unknown.

**Tests.** `test_a_third_sites_few_packets_hide_no_loss_before_a_timeout`. Open: `test_taps_9_a_timeout_as_a_wait_ends_hides_no_loss`.
