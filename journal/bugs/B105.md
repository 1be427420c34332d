# B105: a second fault, etcd's absence or an overload makes rows late

State: open. No fix was aimed at it.

Found by the project's own runs. These are one run each at b2c32a82, on an idle machine with 4 cores a collector. Both had right answers, and found every loss that was owed.

| Case | Time | Largest collector, of 1,024 MiB |
|---|---|---|
| `second-fault` | Every row was final at some collector within 3.1 s. But 21,256 were `served_late`: the streams of the two collectors that had been down were up to 39 s behind. | 1,102 MiB |
| `no-etcd` | No late row outside the outage. Live again in 6.7 s, and the backlog final in 39 s. | 1,411 MiB |

`simulate --mode overload` is still late in seeds 228, 293 and 131000044, by up to 21 s to final. Seed 20 now passes.

**Test.** `test_k75_to_k82_*`, with `REHEARSE=1`.
