# proofer-11: (P69, P74) A healthy chain of hubs gets backward legs, and false clock and circuit warnings

State: open.

A model tester found it, and read the cause in the code. No fix has been tried.

The release has the phantom legs, but untimed and with no warning. Probably `keep_own_copies`.

**Test.** `tests/finds/proofer/proofer-11.py`.
