# K72: Empty etcd members' roll call is not authenticated

State: fixed.

Recorded from the project's own runs and reading, up to 0.5.0. Empty etcd members' roll call is not authenticated. A stranger on the peer port can make one found a new cluster.

**Shown:** 18 plain bytes to the peer port made a waiting, emptied member start under its old identity.

**Fix.** The roll call runs over mutual TLS under etcd's authority, and counts only the name in a certificate of the role `etcd`.
**Cost.** Empty members of 0.5.0 and of this version cannot found a cluster together.

**Test.** `test_only_a_member_can_tell_an_empty_member_to_found_a_cluster`.
