# warden-8: The backup's old disk cap expired restored rows at once

State: fixed.

Found by a model tester. None of 60 rows came back, though every process was given a file with no cap.

**Cause.** Expiry went by the backup's file before any order could change it.

**Fix.** A collector that starts on a restored folder takes the larger of that cap and its own `--config`'s, until a later version is in force.

At first that held only until the collector restarted. The version is now noted on the disk.

**Test.** `Restore.ItsOwnCapWaitsForAnApplyIfTheCollectorsFileHasNone`.
