# K45: `analyze` keeps the wrong stamps of an encrypted capture that is under a second off, with a warning

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. `analyze` keeps the wrong stamps of an encrypted capture that is under a second off, with a warning. A forward step before the first shared packet or after the last passes for a silence.

No fix has been tried since.
