# fresh4-3: listeners of a webinar hide the loss of a subnet that is cut off

State: open.

A model tester found it. Calls on port 8801 are receive-only, and report back every 5 s. All 306 losses are unknown, where 0.5.0 found them.

**Cause.** It is a regression of [taps-7](fixed/taps-7.md)'s fix. A call counts as answered for only 1.5 s, and for the rest of the time as a tunnel.

**Tried, and undone.** An RTCP report, bare or in a TURN channel, made a stream a call for 15 s. That found the loss beside such a listener, but gave false loss of the sites' own streams ([fresh9-4](fixed/fresh9-4.md)).
It did nothing for reports in a service's own format, as in the find. By their timing they are a tunnel's keepalives.

**Not built.** Letting any answer count for longer would make a tunnel with such keepalives a call, and its one-way flows false loss.

**Tests.** `test_a_tunnel_on_a_conferencing_port_is_no_call_for_its_keepalives`.
Open: `test_fresh4_3_a_webinar_that_reports_in_its_own_way_hides_no_loss_of_a_subnet_that_is_cut_off`, `test_fresh4_3_a_webinar_that_reports_in_rtcp_hides_no_loss_of_a_subnet_that_is_cut_off`.
