# farrier-4: once the first capture's clock is put right, `analyze` puts all later rows in the wrong second

State: fixed.

A model tester read the cause in the code, and showed it. It came with the fix of [thatcher-10](thatcher-10.md): 0.7.0 has the right second.

- **Severity:** low to medium. The counts are right, but an outage is given at a time that no capture has, with no `time_error_ms`.
- **Promise:** P222, and docs/analyze.md: "the first capture stands for true time".
- **Shows:** the first capture's clock is 5 s behind for 6 s, and then right again. Both captures stamp a later outage in second 25, and it is given in second 30. If the clock begins an hour ahead and is set right before the first packet, every row is an hour late.
- **Cause:** `as_true_time` (src/analyze/alignment.cpp) takes out the step back, but not the step forward that undoes it. It also always believes the time before the step, however short, and though every other capture agrees with the time after it.

**Test.** `tests/finds/clocks/first_capture_is_put_right.py`.

**Fix.** That fix of [thatcher-10](thatcher-10.md) is replaced: no step is taken out unless another capture shows it.
