# stepped-sides: With no network file, a clock that steps can put hosts on the wrong side

State: open.

A model tester saw it, and 0.6.0's earlier builds have it too: after a step of 2 s, part of the traffic ran backwards, with its loss hidden and delays outside their bound.

**Cause.** `analyze a.pcap b.pcap` compares each pair of hosts with one dividing lead for the whole capture. Hosts that talk mostly on the other side of a step fall on the wrong side of it.

**Not tried,** for lack of time. The order of packets at the two taps needs no clock, and already places hosts under coarse stamps ([field-4](field-4.md)). A network file avoids it.

**Test.** `test_a_step_turns_no_hosts_round`.
