# health-read: The check of an etcd member's health made a plain read

State: fixed.

This entry was written afterwards by a model, from the commits. `test_collectors_read_through_the_log` demands that a collector makes no `Range` call, since Debian 12's etcd can answer one with old data after a pause.

**Cause.** d5b02d36 added a plain read to `MemberWatch::look`, so that a member with a stalled disk is named.

**Fix.** fc880012 puts that read into a transaction. It writes nothing, so unlike the reads of data it does not go through the log. The member must still catch up before it answers, and the value is not used. No cost.

**Test.** `test_collectors_read_through_the_log`.
