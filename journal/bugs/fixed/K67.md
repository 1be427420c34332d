# K67: A request to etcd has 1 s in all, so a large network file needs a link of over 11 Mb/s

State: fixed.

Recorded from the project's own runs and reading, up to 0.5.0. A request to etcd has 1 s in all, so a large network file needs a link of over 11 Mb/s.

**Shown:** over a link of 2 Mb/s to etcd, `apply` of a file with 50,000 prefixes failed with a timeout.

**Fix.** A request gets 8 µs more for each byte beyond 32 KiB, which allows for 1 Mb/s, and a reply may take as long as it keeps coming.
**Cost.** A large request to a frozen member waits that much longer.

**Test.** `test_a_large_network_file_crosses_a_slow_link_to_etcd`.
