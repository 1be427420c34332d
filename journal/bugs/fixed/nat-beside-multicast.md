# nat-beside-multicast: a source that a hub contradicts is still trusted on `wan`

State: fixed.

`tests/system/random_sources.py` found it, with seed 46420107: one of 466 fresh networks.

- **Severity:** medium. A delay is 12 ms off, with a bound of 12 µs, while the status names the clock.
- **Shows:** unicast passes a NAT and then a hub, and a group takes the same way. The far site's source is 12 ms behind, which only the hub's leg shows.
- **Cause:** scouts pair renamed packets only where none of a probe's packets crosses as it is (`Comparison::is_amiss`, src/match/notices/disputes.cpp). The group's did, but copies say nothing of the order of a hub's taps.

**Fix.** They are paired too where several of the sample are missing, and multicast no longer counts as crossing.

**Wrong guess.** The seed was of a live run, so we suspected a late notice. `analyze` gave the same rows.

**Cost.** A lane that loses an eighth of its packets is paired once more each second.

**Test.** That seed, in `test_no_delay_escapes_among_hubs_nat_and_borrowed_sources`.
