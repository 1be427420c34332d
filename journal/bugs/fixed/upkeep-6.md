# upkeep-6: declaring a group turned its unmeasured past into no traffic

State: fixed.

A model tester found it, on real processes of 0.7.0. The omission went away with the `apply`.

**Cause.** Only the newest file was read.

**Fix.** Answers name the seconds in which the file in force lacked the group. A report warns of multicast if groups were declared after its period began.

**Test.** `Routes.NameTheTimeBeforeAGroupWasDeclared`.

**Left.** A report's warning of a group that was never declared still rests on what the probes see now.

**How it ended.** Each collector remembers when probes warned, and a report on such a time has the note. The test is in `test_groups_in_exports_and_reports.py`. A collector forgets when it restarts. Keeping it for good needs the warning in saved input.

**The rest.** Each collector now saves those times and tells the others, so they outlast a restart and a new disk: `test_a_report_names_an_undeclared_group_after_a_restart_and_on_a_new_disk`. A restore from a backup still loses them ([the journal](../../final-figures-that-stay.md)).
