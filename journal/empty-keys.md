# empty-keys: An empty `keys.txt` let replaced keys in

State: fixed.

A lead of a model tester. A running process already kept the keys that it had once seen replaced. But one that started with an empty or cut list refused none, and
`certs` built on such a list, and so handed out one that had forgotten them.

**Fix.** Both refuse a list that is unreadable, empty or cut within a line. One that is absent still passes, since early bundles have none, and so does one that is cut just at a line's end.

**Test.** `test_a_list_of_keys_that_was_cut_short_is_not_used`.
