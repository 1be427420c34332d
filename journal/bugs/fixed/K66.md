# K66: Behind readers who never read, a large ranking or a new stream of flows could time out

State: fixed.

Found by the project's own runs ([guards](../../guards.md)).

**Cause.** With no room, large requests were served in order, and each 48 MiB that is never read keeps the room for 3 s.

**Fix.** After those with a cursor, each address has one place at the front, for its newest request. A reader then waits for one answer to each other address, however many they have asked for. One who shares
the crowd's address, as behind a proxy, goes ahead of all that came before it.

Behind 150 unread rankings from its own address, a ranking of 5,000 rows took 2.4 s, in one run of a demo. Before, it had no answer when the demo ended 8 s later.

**Left.** A reader whose request is in the midst of a crowd from its own address cannot be told from it, and waits as before.

**Test.** `Routes.WithNoRoomNoCrowdKeepsANewReaderWaiting`.
