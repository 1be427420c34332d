# hubs-22: A group over both carriers hides an outage, if its receiver is another site's hub

State: fixed.

Found by a model tester. 403 of 2,004 drops were lost.

**Cause.** Any site in any `via` counted as a hub, for which only the window's packets showed the way in.

**Fix.** It counts only if it may pass this group on to another receiver. A hub that does is still owed only the copies that the window shows.

**Test.** Only the find's own script.
