# stepped-sides: With no network file, a clock that steps can put hosts on the wrong side

State: fixed.

A model tester saw it: after a step of 2 s, part of the traffic ran backwards, with its loss hidden and delays outside their bound.

**Cause.** `analyze a.pcap b.pcap` compared each pair of hosts with one dividing lead for the whole capture. Hosts that talk mostly on the other side of a step fell on the wrong side of it.
Under coarse stamps it used the order of packets, but sorted them by their stamps first, which a step back shuffles.

**Fix.** Hosts that answer each other are compared by packets that passed one after the other, so no step lies between them. Their leads then place the other hosts' packets of the same moment.
Hosts that talk at no such moment go by the one dividing lead only if theirs is near it, and otherwise by hop limits. The order of packets is that of the file.

Of 300 cases from the tester's generator, each with a step, 123 with traffic both ways were turned round, refused or outside a bound, and 10 are. One of the 10 has two more wrong delays than before.
All 10 have 5 packets a second, or about 12 in all coming back, and also ticks that are longer than the delay or a firewall that raises the TTL.
One-way traffic with no router between the taps is still placed by its stamps, as [the manual](../../../docs/analyze.md#two-captures-of-one-path) says.

**Tests.** `test_a_step_turns_no_hosts_round` and `test_hosts_that_talk_one_way_are_placed_by_those_that_answer_just_then`.
