# judge-4: One firewall reset in 2 s hid 70% of the other direction's real loss

State: fixed.

A model tester found it. It was a regression of the second mend of [K18](K18.md). With healthy taps and flows of about three packets, 52 of 175 losses were found, where 173 had been.

**Cause.** Two to six strangers from known subnets passed for a leak wherever flows were short. A firewall that resets connections in a host's name leaves just those, and a record does not say that it is of a reset.

**Fix.** That mend is undone, and 173 are found again.

**Tried.** Keeping either half. The rule for short flows alone found 57. The allowance for chance alone found 173, but among lone flows at 60 packets a second it found 94 of 251 losses, where 178 are without it.

**Cost.** Two mixes with a leaky tap have their false loss again. The mend had spared about 1 in 700 thin mixes with a leak.

**Test.** `test_a_firewalls_resets_hide_no_loss_of_short_flows_the_other_way`. The two mixes are among `tests/known/mixes/k18-*`.
