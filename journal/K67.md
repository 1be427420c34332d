# K67: A request to etcd has 1 s in all, so a large network file needs a link of over 11 Mb/s

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. A request to etcd has 1 s in all, so a large network file needs a link of over 11 Mb/s.

No fix has been tried since.
