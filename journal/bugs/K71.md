# K71: A removed probe keeps the hash secret, from which every epoch's keys derive, so it can still tell which packets are sampled

State: no broken promise.

Recorded from the project's own runs and reading, up to 0.5.0. A removed probe keeps the hash secret, from which every epoch's keys derive, so it can still tell which packets are sampled. It can also deliver reports for the time it was listed. A replaced key works at any machine without the new bundle.

The documents said all three things, and none can be otherwise: a probe cannot be made to forget a secret, and a machine cannot refuse a key of which it has not been told. Replacing its key ends a
removed probe's deliveries, and since [K70](fixed/K70.md) an etcd member without its new bundle is no way in.

What was missing was a way to replace the hash secret alone, which [security.md](../../docs/security.md) now gives. It is not done along with a probe's key, since every path is unknown until both of its probes have restarted.

**Test.** `test_a_replaced_hash_secret_makes_no_loss_while_only_some_probes_have_it`.
