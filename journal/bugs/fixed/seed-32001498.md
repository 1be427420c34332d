# seed-32001498: a second kept waiting for an acknowledged batch

State: fixed.

The same as [K2](K2.md). The batch was that of 3.5 s, and the power went at 13.5 s.
