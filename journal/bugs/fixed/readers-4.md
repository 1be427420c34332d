# readers-4: `verify --evidence` passed a sum whose period was edited

State: fixed.

Found by a model tester. Hidden sheets are bare hashes, so the check summed whichever it was shown.

Fix: against a file, or a source that names missing rows, a sum passes only if it is a path's with a row in every second. A missing `availability` is forgiven only for old sheets.

Cost: sums of flows and of thin paths need the cluster or a backup. Proving them from a file needs blocks that commit to their sheets' names, which no stored block does.

Test: `Auditing.AFileProvesASumOnlyIfItShowsEveryOneOfItsSeconds`.
