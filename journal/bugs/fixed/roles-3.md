# roles-3: A backup into an existing empty folder was not private

State: fixed.

Found by a model tester. The group could read its files.

**Cause and fix.** Only a folder that the command made got mode 0700. Now any folder with no files does, in `restore` too.

**Test.** The first test of a restore in `test_recovery.py` checks both kinds of folder.
