# second-1: Beyond 100 episodes, one packet on another carrier took outages from the carrier

State: fixed.

A model tester found it, after [desk-11](desk-11.md) was called fixed: 100 of 120 outages were listed, and nothing was named.

**Cause.** Only 100 episodes were looked into, one query each, and what a query could not reach was ignored.

**Fix.** All are, with one query for those in the same minutes. What is out of reach, or not read within 8 s, is named in `unavailable`.

**Cost.** Where paths truly cross carriers and have many episodes, a list takes up to 8 s longer.

**Test.** `test_one_packet_on_another_carrier_takes_none_of_many_outages_from_its_own`.
