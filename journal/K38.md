# K38: `analyze` with no network file leaves out a flow that was wholly lost, and takes one-way traffic to run from `a` to `b` if clocks are over 1 s apart

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. `analyze` with no network file leaves out a flow that was wholly lost, and takes one-way traffic to run from `a` to `b` if clocks are over 1 s apart. It refuses 5 of 30,000 mixes, unexplained.

No fix has been tried since.
