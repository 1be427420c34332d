# thatcher-10: `analyze` loses one-way traffic when the first capture's clock steps back

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. False loss with no reason. 0.7.0 does the same.
- **Promise:** P1, P70. One ordinary fault; docs/analyze.md allows a capture's clock to step.
- **Shows:** two captures of a one-way feed have no clock source, and the first one's steps back by 10 s. Nothing is dropped, but 391 of 1,518 packets are lost, and the warning blames the second clock. A step of 3 s loses 37. With traffic both ways it is one packet. If the second capture steps, none is lost.
- **Cause:** `align` (src/analyze/alignment.cpp) lets the first capture stand for true time with `Stretch{}`, although its stamps run backwards, and moves the others back with it. The repeated time then has twice the departures, but only one set of arrivals. Why the near probe keeps both was not traced.

**Test.** `tests/finds/clocks/first_capture_steps_back.py`.

**Fix.** A capture whose stamps run back does not stand for true time while another can. It is then placed like any other, and the warning names it.

**Failed attempt.** Taking the step out of the first capture, unchecked, gave [farrier-3](farrier-3.md) and [farrier-4](farrier-4.md).

**Left.** If every capture runs back, or the first does so several times, the first still stands for true time.
