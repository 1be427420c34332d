# warden-2: After a restore, a dead probe that was taken out of the file left seconds unfinished

State: fixed.

Found by a model tester. The oldest unfinished second stayed at the restore.

**Cause and fix.** Only a retired probe got a floor unheard. Now so does one that no version has listed for 30 s.

**Test.** `Restore.ADeadProbeThatIsTakenOutOfTheFileHoldsNothingUp`.
