# K52: A month's incidents (about 3 minutes) or a month's watch line (hours) cannot be had at the reference load

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. A month's incidents (about 3 minutes) or a month's watch line (hours) cannot be had at the reference load: reading stops at 45 s and names the rest. Figures are extrapolated.

No fix has been tried since.
