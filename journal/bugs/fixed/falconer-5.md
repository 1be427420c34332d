# falconer-5: a network file that 0.7.0 accepted keeps every upgraded collector from starting (REGRESSION since 0.7.0)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** the upgrade is blocked until 64 more edits have pushed that version out. The file is unusual.
- **Promise:** P238, P152, P136.
- **Shows:** the file has `'''` in a comment, and 340 comments such as `# 192.0.2.1 routes it [CHG-7]`. Though a plain file has been applied since, the upgraded collector exits with `version 2 of the network file:674: this key has too many parts`.
- **Cause:** `refuse_endless_keys` (src/config/network_file.cpp:412) now adds up dots before brackets over the whole file, and after any three quotes it counts those of comments and strings too. Stored versions go through the same guard as new input.

**Test.** `tests/finds/upgrades/network_file_of_an_earlier_release.py`.

**Fix.** The guard now skips comments and all four kinds of string exactly, and adds up only the keys of tables and lists that are still open. Its guesses about quotes are deleted. No valid network file has such keys, so no stored version can be refused by it.

**Test in CI.** `NetworkFile.TellsKeysFromCommentsAndStrings`.
