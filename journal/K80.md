# K80: 10 s, unexplained

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. 10 s, unexplained: one `kill` at 5cf8381 took 55 s, and one probe's reports once stalled for 34 s. The patience for receipts still doubles to 32 s. A reader waited 10.8 s in `stolen-cpu` at ff458aa.

No fix has been tried since.
