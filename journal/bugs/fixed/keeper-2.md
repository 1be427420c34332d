# keeper-2: the upgrade steps left etcd members that never took a new authority

State: fixed.

A model tester found it, following the changelog to the letter. Its last step replaces a key, and with it etcd's authority. Nothing turned final from then on, and the replaced key still opened etcd.

**Cause.** No step restarted the etcd members. Only a member that 0.6.0 has started watches for a new authority.

**Fix.** The first step restarts them. A running process of 0.5.0 cannot be mended in any other way.

**Test.** The tester's script passes with the members restarted, which is its control. It needs the earlier release's binary, so CI does not run it.
`test_the_upgrade_restarts_etcds_members_before_it_replaces_their_authority` holds only the order of the steps, and `test_a_replaced_key_opens_etcd_no_more` that a member of this release takes the new authority.
