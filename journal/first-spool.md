# A folder states the highest level that its spool may hold

**Problem.** A probe with no directory began to seal at its newest level, so that what it spools out of reach is as good as the rest. The release before checks only the saved directory's level, and there was none.
Given that folder, it took the batches for damage and sent gaps. A model's review of the change found it.

| Option | Outcome |
|---|---|
| Tell the operator to deliver the spool first | That was the first answer, and is no fix. |
| Seal at level 1 again | Not built. Lost pings would be `settings_differ` again. |
| Spool without the header's level-3 fields | Not built. It spares only the last release, and weakens the backlog of every new probe. |
| Save an empty directory at the newest level | Not enough alone. The first real directory lowers the level while the backlog is still on the disk. |
| **That, and the level falls only once all that was sealed above it is acknowledged, and that is saved** | Kept. It costs two small synced writes, once in a folder's life. |

A probe that cannot write the mark, or read its directory, seals at level 1 until a collector names one.

**Tests.** `OrdersTest.AnOlderReleaseIsKeptOutUntilWhatWasSealedAboveItsLevelIsDelivered`, and `tests/system/test_first_spool.py`, which needs an older program.
Its 12 cases pass against d6d16959 at level 2: the old program refuses the folder, the new one delivers it to an old or a new collector with exact counts, and the old one then takes it.
They pass at level 1 too, with a copy of d6d16959 whose newest level was set to 1. That is a stand-in, and 0.7.0 itself was not run.

**Left.** A folder that never reached a collector is refused even if its spool is empty.
