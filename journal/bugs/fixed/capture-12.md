# capture-12: a probe that was paused for over 50 s blames its tap

State: fixed.

A model tester found it, and read the cause in the code.

- **Other promise.** One ordinary fault. P47, P258.
- **Expected.** `capture_drops`, as after a pause of 30 s.
- **Got.** After 70 s, 60 of 60 seconds say only `tap_silent`, whose remedy is to check the mirror.
- **Repeats.** 3 of 3.
- **Cause** (read). src/probe/seal/sealer.cpp:221 gives the gap a fixed reason.
- **Rule.** A gap keeps the reason that is known for its time.
- **Elsewhere.** A long hole in a pcapng file that records its drops.

**Fix.** A gap takes the reason of drops, or of a lost link, that cover all of it.

**Test.** `DeadPort.IsNotBlamedForALongPauseInWhichTheRingOverflowed`, and `tests/finds/probes/long_pause_blames_no_tap.py`.
