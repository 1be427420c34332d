# roles-4: Nested dotted keys crashed the reader of network files

State: fixed.

Found by a model tester. 200 nested tables, each under a key of 990 parts, overflowed the stack.

**Cause and fix.** Only each key's parts were limited. Now so is the sum over all keys that open a table or a list.

**Test.** The test of the file's limits in `network_file_test.cpp`.
