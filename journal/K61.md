# K61: A hub's hand-off warns that a subnet has moved for traffic that only passes through

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. A hub's hand-off warns that a subnet has moved for traffic that only passes through.

No fix has been tried since.
