# fresh4-7: one real loss makes a thin proxied flow's neighbours false loss

State: open.

A model tester found it. Syslog passes a full proxy before the far tap, once a second, and the WAN drops one in ten. Nine of 25 read as lost, where two were.

**Cause.** [fresh1-1](fresh1-1.md)'s fix asks for a local frame for every missing packet, so one real loss takes the excuse from its neighbours. Before [lanes-10](lanes-10.md)'s later mend all 25 were lost.

No fix has been tried. Asking packet by packet would hide some of fresh1-1's losses again.

**Test.** `test_fresh4_7_a_real_loss_makes_no_false_loss_of_a_thin_proxied_flow`.
