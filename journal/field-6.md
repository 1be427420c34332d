# field-6: A few frames with wrong stamps are timed, a second outside the bound

State: open.

Found by a model tester, who read the cause in the code of 0.5.0. No fix has been tried.

- **Severity:** wrong answer. **Promises:** P69, P77. Near K101, but no clock is declared and the file's order shows the fault.
- **Trigger:** the seconds field turns over 3 ms after the fraction, so a few frames are stamped 1 s before both their neighbours.
  With `--ahead`, one frame in 500 is stamped 0.3 s after the frames that follow it.
- **Expected:** such frames are untimed or unknown, or the bound covers them.
- **Got:** a maximum of 1,020,298 µs ± 20,185 where the truth is 20,300, in 9 of 30 rows, with no warning. `--ahead`: 320,269 ± 20,090 in 7 of 30.
- **Cause:** as field-2, src/probe/seal/file_clock.cpp:40.
- **Fix:** do not time a frame whose stamp is far from both its neighbours', which agree with each other. Merged files must still be read.
