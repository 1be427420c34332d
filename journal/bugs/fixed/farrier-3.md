# farrier-3: `analyze` takes the joint of a joined first capture for a step of its clock

State: fixed.

A model tester read the cause in the code, and showed it. It came with the fix of [thatcher-10](thatcher-10.md): 0.7.0 gives the right rows.

- **Severity:** medium. False loss, hidden loss and packets counted twice, with no fault.
- **Promise:** P1, P2, P103.
- **Shows:** no clock is declared, and the first capture was joined end to end, as by `mergecap -a`. If it is of two dumps that overlap by 4 s, 1,004 packets count as 1,202, and an outage moves by 3 s. If it is of one dump for each fibre, the outage is not found, and the direction that dropped nothing has 742 lost, in seconds after both captures' end.
- **Cause:** `as_true_time` (src/analyze/alignment.cpp) takes a file's only setback for a step, and moves all later frames on by its size. It does not ask whether the other captures bear that out. Here they have the frames of both parts at their own stamps.

**Test.** `tests/finds/clocks/joined_first_capture.py`, also with `--fibres`.

**Fix.** That fix of [thatcher-10](thatcher-10.md) is replaced: no step is taken out unless another capture shows it.
