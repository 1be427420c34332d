# B144: an etcd member with a stalled disk counted as a failure to spare

State: fixed.

A model developer noted it in [the margin's design](../../margin.md). The script margin-1 then showed it, by freezing one member's disk for 15 s.

**Cause.** A member was asked only for the list of members, which it gives from memory.

**Fix.** It must first answer a linearizable read, for which it has to catch up with the log.

**Failed attempt.** Asking for a linearizable list changed nothing. Debian 12's etcd 3.4 ignores that field.

**Cost.** One more request a second from each collector to each member.

**Test.** `test_a_member_that_gives_its_list_but_cannot_read_is_named`, and the script margin-1.
