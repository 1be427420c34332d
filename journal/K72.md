# K72: Empty etcd members' roll call is not authenticated

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. Empty etcd members' roll call is not authenticated. A stranger on the peer port can make one found a new cluster.

No fix has been tried since.
