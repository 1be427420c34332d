# core-10: A passing read error destroyed stored seconds if part of their file still read

State: fixed.

A model tester found it, on real processes. 400 final rows became 28.

**Cause, fix and test.** See [core-1](core-1.md).
