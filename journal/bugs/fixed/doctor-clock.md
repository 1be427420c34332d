# doctor-clock: `doctor` gave no fix for a clock that it could not read

State: fixed.

A model tester saw it. It now gives one for chrony and one for a clock file.

**Test.** `test_doctor_gives_a_fix_for_a_clock_that_it_cannot_read`.
