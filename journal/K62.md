# K62: A flow whose first 72 bytes never change is sampled wholly or not at all

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. A flow whose first 72 bytes never change is sampled wholly or not at all.

No fix has been tried since.
