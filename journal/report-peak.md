# The bench read reports at 1.34% of a link

**Problem.** At the reference load with a collector killed, the relay's peak "as read" was 1.05 to 1.07% in 0.6.0, and later 1.14 to 1.34%. The bytes that surely came within one window stayed at 0.89%.
The relay knows only when it read them. At that pace, 1.34% is what a stall of 50 ms in its own thread would give.

**The kernel's stamps.** `bench/report_peak.py` runs the bench under `tcpdump`. Each row is one run of 20 s with a kill, on a busy machine.

| Load | As read | By the kernel's stamps |
|---|---|---|
| 8 sites | 1.008% | 0.898% |
| 8 sites | 1.010%, up to 26 ms late | 0.899% |
| 3 sites at a quarter of the load, under `auto` | 0.996%, up to 38 ms late | 0.899% |

So in these runs the probes kept the promise, and the excess was the meter's.

**Changes.** The bench now prints how late the peak's bytes may have been read. A watch on its busiest threads caught one stopped for 33 ms in `synchronize_rcu`, which the kernel calls to enlarge a process's table of descriptors.
That table is now enlarged at the start. What this gains was not measured. The other stalls were waits for a core.

**Not shown.** The capture has not been run at 40 sites, so why the relay stalls for longer there than in 0.6.0 is not known.
