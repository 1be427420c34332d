# K77: 10 s, case `ten-sites`, the brief's own 30 s outage

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. 10 s, case `ten-sites`, the brief's own 30 s outage: 9.6 s at 90a884b, and up to 38 s in 3 of 10 runs of other builds. Live again in 5.6 s against 5.

No fix has been tried since.
