# K106: A one-way tap that misses 20 ms reads as an outage

State: no fix.

Recorded from the project's own runs and reading, up to 0.5.0. A one-way tap that misses 20 ms reads as an outage. A far tap that sees only the traffic that was cut makes a real outage unknown. In `analyze`, a lasting one-way delay over 0.4 s is taken for the clock's.

**Why not.** Each has a second truth with the same bytes at every tap. So has a probe that starts with its mirror's inbound leg already gone: that is a one-way outage, unless
the probe follows TCP's acknowledgements, which [was tried and taken out](../caught-taps.md).

**Test.** `test_two_truths.py`.
