# drill-rows: a drill that measured and wrote to the real backup folder keeps it

State: no broken promise.

Read from the code by a model, after the fix of [audit-4](fixed/audit-4.md). The real cluster's next `backup` is refused, and told to use another folder.

A drill that measures and a real restore whose old cluster runs again are the same events, with the roles swapped. Moving the folder's rows aside was tried ([tools-7](fixed/tools-7.md)), and took a live cluster's
rows. So nothing is moved or deleted: the folder still restores, the refusal is loud, and its advice works. The runbook tells a drill to use a folder of its own.

**Test.** `Backup.AnOldClusterThatRunsAgainTakesNoRowsFromItsSuccessor` builds those events.
