# console-5: at 7 days or more, a path's headlines vanish or name the wrong stage

State: open.

Found by a model tester, who read the cause in the code of 0.5.0. No fix has been tried.

- **Steps:** choose "7 days" during a burst, or while a far probe is dead.
- **Got:** no headline, though five final bursts lay in that hour. Once, "End to end lost 17.9%, entering at north-e2" for a carrier's burst.
- **Cause:** `spellsIn` drops the whole hour's row if one packet is pending.
