# K27: Two carriers with a second fault in a tap or clock gave 1 to 6 wrong mixes in each fresh 2,000, and "more such pairs of faults probably remain"

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. Two carriers with a second fault in a tap or clock gave 1 to 6 wrong mixes in each fresh 2,000, and "more such pairs of faults probably remain".

No fix has been tried since.
