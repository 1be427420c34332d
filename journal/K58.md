# K58: Rankings by delay see a lossy path's spike up to 3 s late

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. Rankings by delay see a lossy path's spike up to 3 s late. With a dead probe they rank its flows by the worst part, not the sum.

No fix has been tried since.
