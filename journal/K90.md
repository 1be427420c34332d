# K90: The simulation's check of reasons trusts the errors that probes state, with no unit test

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. The simulation's check of reasons trusts the errors that probes state, with no unit test. Five `AnchoredSites` bounds were loosened. Late heartbeats were moved off the beat.

No fix has been tried since.
