# rows-9: a public NAT or IPsec on some of a host's flows read as loss

State: fixed.

A model tester found it: 385 of 2,985 packets were lost, where none was.

**Cause.** One match cleared its whole host. So did one answer in the clear.

**Fix.** Both alibis are by flow. A packet with none is unknown if its own end heard from outside when it was due. Encrypted frames excuse the flows, hosts or
ports that never get through and lose more than chance allows. This landed with [rows-3](rows-3.md), without which it would hide the loss of quiet flows.

Two lost samples of one flow at first passed for a tunnel's wherever there was a VPN user. A short run must now be borne out over 13 s. The answers to such flows also
got a healthy tap blamed, which is now `inconclusive`.

Judging a server's frames by their busiest second gave false loss at the end of an outage, in mix 9300604, so they go by their busiest slot.

**Cost.** A lone lost packet beside such a NAT or tunnel is more often unknown. In 1,000 mixes with rewriting or a moved subnet, short paths rose from 191 to 228 of 21,084.

**Tests.** `BesideTheInternet.ANatOnSomeOfAHostsFlowsIsNamed`, `ATunnelOnSomeOfAHostsFlowsIsNotLoss`, `PublicNat.ItsAnswersBlameNoTap`.

`Rewriting.ATunnelToTheOutsideHidesNoLossOfFlowsThatAreAnsweredBesideIt` replaces a test which demanded loss once any flow of the host was seen beside the tunnel. That is this bug.
