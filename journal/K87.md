# K87: The mixes leave out what is known to give wrong rows

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. The mixes leave out what is known to give wrong rows: two sites slewing as one, leaks on thin traffic, steps at 2.5 samples a second. Fast slews are drawn half as often as before, and no path has over 1,000 samples a second.

No fix has been tried since.
