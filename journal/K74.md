# K74: "Only an administrator can give orders" and "no payload leaves a probe" have no test

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. "Only an administrator can give orders" and "no payload leaves a probe" have no test.

No fix has been tried since.
