# drayman-2: tunnelled ICMP errors to a probe at level 1 hide real loss, on other sites' paths too (REGRESSION since 0.7.0)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** real loss is unknown, and a healthy tap is blamed, for as long as the levels differ.
- **Promise:** P42, P238, and the changelog, by which only a missing ICMP error is unknown between levels. It takes `raise-level --leave-probes`, or a probe that is cut off just after the check.
- **Shows:** one in 16 packets of a GRE tunnel from b to d is an ICMP error, and d is at level 1. Of the plain UDP losses from d to b, 0 of 19 are found. From a to b, both at level 2, 2 of 16 are. The rest are `tap_missed_packets`.
  Errors outside a tunnel do no such harm.
- **Cause:** that of [drayman-1](drayman-1.md). The errors reach d under digests that b never reported, so b's tap is taken to leak, and its other lanes hear of that.

**Test.** `tests/finds/upgrades/icmp_errors_to_an_old_probe.py`, with or without `--cut`. It needs `$RELEASE_0_7`.

**Fix.** That of drayman-1. A disputed flow that both stages see leaves no strangers, as records or as witnesses, and hop samples are not compared across levels. A tunnel that only the far stage sees is still cover.

**Cost.** A site's probes do not audit each other by hop samples while their levels differ.
