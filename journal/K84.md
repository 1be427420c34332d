# K84: A small probe's record takes far over 10 bytes to send

State: open.

Recorded from the project's own runs, up to 0.5.0. The README's figure was narrowed to the reference load after a failing run.

**How it shows.** A probe that sees about 2,000 packets/s, at 1 in 16, sent 195 bytes for each record: 108 kB for 554.

**Cause.** A batch's header, hop samples and witnesses do not shrink with its records. A quiet direction lists its unsampled packets as witnesses, at 9 bytes each and up to 37 kB/s.
They stay within the link's 1%, and `plan` now counts them ([tools-5](tools-5.md)).

**Not tried.** Witnesses are what keeps rewriting on a thin path from reading as loss, so fewer of them would trade right answers for bytes. Even with none, four headers a second are
more than such a probe's records.

**Test.** `test_k84_a_small_probes_record_takes_under_10_bytes`.
