# fresh4-3: listeners of a webinar hide the loss of a subnet that is cut off

State: open.

A model tester found it. Calls on port 8801 are receive-only, and report back every 5 s. All 306 losses are unknown, where 0.5.0 found them.

**Cause.** It is a regression of [taps-7](taps-7.md)'s fix. A call counts as answered for only 1.5 s, and for the rest of the time as a tunnel.

**Fixed where the listener reports in RTCP,** bare or in a TURN channel. Encryption leaves that header alone, and such a report makes the stream a call for 15 s. It takes a second table of 1 MiB at a tap that sees one. The tests' reports are model-made: no real call was captured.

**Open** for reports in a service's own format, as in the find, and for the seconds before a call's first report. By their timing they are a tunnel's keepalives.

**Not built.** Letting any answer count for longer would make a tunnel with such keepalives a call, and its one-way flows false loss.

**Tests.** `test_a_webinars_listener_hides_no_loss_of_a_subnet_that_is_cut_off`, `test_a_tunnel_on_a_conferencing_port_is_no_call_for_its_keepalives`.
Open: `test_fresh4_3_a_webinar_that_reports_in_its_own_way_hides_no_loss_of_a_subnet_that_is_cut_off`.
