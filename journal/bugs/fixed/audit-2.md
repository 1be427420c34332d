# audit-2: Collectors never reached an etcd member whose name's first address drops packets

State: fixed.

Found by a model tester. The fix of [clients-9](clients-9.md) left out the dials to etcd, each of which spent its time on the first address.

**Fix.** They note a failed dial too, as does the roll call. **Test.** `test_a_collector_finds_etcd_at_the_second_address_of_its_name`.
