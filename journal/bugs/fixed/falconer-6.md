# falconer-6: one stray file makes a sound backup fail to restore, as "written by a later release"

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** minor: a refusal with a false cause. `backup` fails likewise, and its advice is to empty the folder.
- **Promise:** P151, P154.
- **Shows:** macOS leaves `results/._version.v4` in a backup that it packs or copies to a share. `restore` exits 1, and the collector cannot start on that folder.
- **Cause:** src/store/archive/library_start.cpp:35 takes any name that ends in `.v` and one character other than 1 for a later release's.

**Test.** `tests/finds/restores/stray_file_in_a_backup.py`.

**Fix.** A name is a later release's only if it is made of the characters that Sojourn's own names have.

**Test in CI.** `Faults.FilesOfALaterReleaseAreRefused`.
