# B104: a blackout of all collectors is felt for too long

State: open. The fixes of [B102](B102.md) and [B103](B103.md) mended most of it.

Found by the project's own runs. In 0.7.0, on 2 cores, rows took at least 80 s.

**Now.** One run of `blackout` at b2c32a82, on an idle machine with 4 cores a collector, had right answers and no late row outside the outage.
Sites were live again in 8.3 s, against 5. The backlog was final in 46.8 s, against 15. One collector took 1,127 MiB of 1,024.

**Cause.** Not traced again. The backlog has one thread of a collector's three while live work goes on.

**Test.** `test_k75_to_k82_*[blackout]`, with `REHEARSE=1`.
