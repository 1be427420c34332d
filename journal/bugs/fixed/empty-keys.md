# empty-keys: An empty `keys.txt` let replaced keys in

State: fixed.

A lead of a model tester. A running process already kept the keys that it had once seen replaced. But one that started with an empty, cut or absent list refused none, and
`certs` built on such a list, and so handed out one that had forgotten them.

**Fix.** Both refuse a list that is unreadable, empty or cut within a line. That first fix let through a list that was absent, or cut just at a line's end. Now the first line is a digest
of the rest, in a form that earlier releases read as one more holder, and no process starts without a list. `certs` leaves a mark in its folder, by which it tells a lost list from a folder of 0.3.0.

**Cost.** Bundles of 0.3.0 and earlier need the `certs` run that the upgrade to 0.4.0 already asked for. A list of 0.4.0 or 0.5.0 gains its digest, and its folder the mark, at the next `certs`.
Until then a cut at a line's end gives the same bytes as a shorter list.

**Tests.** `test_a_list_of_keys_that_was_cut_short_is_not_used`, `test_a_list_of_keys_that_lacks_lines_or_is_gone_is_not_used`.
