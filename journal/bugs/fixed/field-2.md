# field-2: A file stamped by two clocks read as 100% loss

State: fixed.

Found by a model tester. Arriving frames had the NIC's stamp, 5 s ahead of the host's.

**Cause.** Setbacks under 30 s were sorted away however many there were, and the warning for larger ones advised sorting.

**Fix.** Three like setbacks of over 1.5 s, each after a leap ahead, make the time that they span `clock_step` and untimed. The warning names two clocks, and no longer advises sorting.
Without the leap, the rule also caught interfaces that take turns in one file, which an existing test showed.

Blinding alone left false loss where the sending tap had the early stamps, so those batches also state the gap as their error on the axis.

**Limits.** Clocks under 1.5 s apart look like a writer's buffering (field-6). A file that has already been sorted no longer shows anything, so the script's `--sorted` variant has no fix.

**Test.** `FileSealing.StampsOfTwoClocksVouchForNothingAndTimeNothing`.
