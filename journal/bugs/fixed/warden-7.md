# warden-7: A damaged `keys.txt` revoked a good key until a restart

State: fixed.

Found by a model tester. The other collectors refused c2 even with the good file back.

**Cause and fix.** Only a start checked the list's digest. Now each rereading does, and ignores a list that fails.

**Test.** `TlsTransportTest.ADamagedListOfKeysShutsNobodyOut`.
