# Which known ways to lose data or time have no fix

A model read each entry of [0.7.0's list](bugs/known-in-0.7.md) against its test or the fault model.

| Entry | Verdict | Why |
|---|---|---|
| B1 | No fix | A witness that is away looks like a dead probe, and a restart beside one must end in 10 s. The fault model leaves it out. |
| B2 | No fix | A copy of a spool from before it was sent is a spool that was never sent. Its test gives both. |
| B4 | No fix by itself | The collectors' disks are equal to the byte in both truths. Only a new order from the operator could tell them apart. |
| B5 | No fix for the rows | Likewise. The probe now [exits with 1](bugs/fixed/B5.md). |
| B6 | No fix | Likewise: the last seconds of a measurement that is over must turn final. |
| B7 | [Fixed](bugs/fixed/B7.md) | Its test had hidden the probes' own clocks. |
| B9 | No fix | A stalled writer and a dead mirror give the same pipe, and the frames were never acknowledged. |
| B11 | No fix | Outside the fault model: no copy is left. |
| B133 | [Fixed](bugs/fixed/B133.md) | But for a full disk. |
| B134 | No fix | Each is what the operator ordered. A retired probe's rows are final, and must not change. |
| B91, B94 | No fix | A silent probe may hold packets that change those rows, as `Standby.*` shows. Missing input is waited for, and `retire` ends the wait. |
| B92 | [No fix](bugs/B92.md) | A clock that is ahead gives the same captures as a later recording. |
| B95 | [Fixed](bugs/fixed/B95.md) | It had three causes. |
| B96 | No fix | Two copies need two disks, or two zones, with room. Probes spool. |
| B97 | [No fix for the reader](bugs/B97.md) | It cannot be told from its crowd. |
| B100 | No fix | A probe cannot be made to forget a secret, and a machine cannot refuse a key that it has not been told of. |
