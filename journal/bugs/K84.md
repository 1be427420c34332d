# K84: A small probe's record takes far over 10 bytes to send

State: no fix.

Recorded from the project's own runs, up to 0.5.0. The README's figure was narrowed to the reference load after a failing run.

**How it shows.** A probe that sees about 2,000 packets/s, at 1 in 16, sent 195 bytes for each record: 108 kB for 554.

**Cause.** A batch's header, hop samples and witnesses do not shrink with its records. A quiet direction lists its unsampled packets as witnesses, at 9 bytes each and up to 37 kB/s.
They stay within the link's 1%, and `plan` now counts them ([tools-5](fixed/tools-5.md)).

**Why not.** A probe must vouch for its time whether or not it has records, so no bound for each record can hold for all probes.

| | Bytes |
|---|---|
| A message's Ethernet, IP, TCP and TLS headers, and its length | 92 |
| The least that keeps rows final within 10 s: one empty message in that time | 9.2 a second, which is over the bound below 1 record a second |
| Four batches a second, with nothing in them | 368 a second |
| What 10 bytes leave, at 125 records a second of 67 bits each | 203 a second |

So that probe would miss the figure with no header, ping or witness at all. Fewer witnesses would come nearer, but they are what keeps rewriting on a thin path from reading as loss.
The figure holds for busy probes, and what is promised for all is the 1%.

**Test.** `test_k84_a_small_probes_record_takes_under_10_bytes`.
