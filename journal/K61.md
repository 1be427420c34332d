# K61: A hub's hand-off warns that a subnet has moved for traffic that only passes through

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. A hub's hand-off warns that a subnet has moved for traffic that only passes through.

The hub's tap has the same frames in both cases, unless it sees each packet come in and go out again. Only one foreign frame a millisecond is read, so it would miss the second. No fix was tried.
