# K70: etcd does not read `keys.txt`, so a replaced collector or etcd key still opens etcd, where heads can be rewritten

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. etcd does not read `keys.txt`, so a replaced collector or etcd key still opens etcd, where heads can be rewritten. The only cure is a new authority and a restart of everything.

No fix has been tried since.
