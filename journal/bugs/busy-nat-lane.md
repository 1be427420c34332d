# busy-nat-lane: a busy lane behind a NAT costs over twice the CPU that it did in 0.7.0

State: open. Not traced, and no fix has been tried.

We found it by running an earlier tester's script again. One site has a NAT between its edge and its hand-off, and sends 50,000 records a second in 500 flows, for a minute, with no fault. The machine was busy, and each line is one run.

| Build | Collectors' CPU seconds | Results were behind by |
|---|---|---|
| 0.7.0 | 32 | 3 s |
| 84c4243f, beside it | 80 | 3 to 7 s |
| 84c4243f | 66 | 5 to 7 s |
| b2c32a82, beside it | 71 | 4 to 20 s |

Two more runs on a far busier machine ended over 10 s behind. No row was checked.

**Likely cause.** Scouts now pair renamed packets too, to compare clocks and to find leaks across a NAT.

**Test.** None. `bench/counts` has no load with a NAT, which is why nothing noticed.
