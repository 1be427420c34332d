# K39: Of K16's mixes, 4 have a delay outside its bound, and 4 flag good clocks as degraded

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. Of K16's mixes, 4 have a delay outside its bound, and 4 flag good clocks as degraded. Not traced.

No fix has been tried since.
