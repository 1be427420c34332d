# drayman-1: `raise-level` makes delivered ICMP errors in a tunnel lost (REGRESSION since 0.7.0)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** wrong answer: final false loss, of a few packets, in a plain upgrade.
- **Promise:** P1, P238. It takes a GRE or IP-in-IP tunnel between two sites that carries ICMP errors, beside other errors outside it.
- **Shows:** nothing is lost, but 3 to 6 packets of the tunnels are, in the second of the raise, in about two raises of three. It was also seen, rarely, while a probe stayed at level 1.
- **Cause:** the digest of a tunnelled packet is that of the inner one, so it changes with the level. `excuse_translated_errors` (src/match/fate/loss/translated_errors.cpp) excuses only flows whose outer protocol is ICMP,
  and holdings.cpp hides the level's mark from every other comparison. Most such packets are saved by the strangers that they leave, as `inconclusive`.

**Test.** `tests/finds/upgrades/tunnelled_icmp_errors_as_the_level_rises.py`, which needs `$RELEASE_0_7`.

**Fix.** Between levels, a flow that may hold ICMP errors is disputed, as a collector's own traffic is while probes disagree on it (`input/own_traffic.h`). Its missing packets are `settings_differ`, on legs too.

**Cost.** While levels differ, such a tunnel's loss is unknown, and on legs and transits all its packets are.

**Rejected.** Hashing an error in a tunnel as at level 1 would part it from its own trace, where a NAT moves the tunnel off the lane.

**Tests.** `MixedLevels.*`. `Quotes.*` holds level 1's digest of an error to that of 0.7.0.

**A regression, which CI found.** A new probe's first batches are at level 1. The fix looked at the whole window, so lost pings were `settings_differ` for 2 s longer than before, and two tests on real interfaces failed. A missing packet now goes by the levels from its own second on.
