# K106: A one-way tap that misses 20 ms reads as an outage

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. A one-way tap that misses 20 ms reads as an outage. A far tap that sees only the traffic that was cut makes a real outage unknown. In `analyze`, a lasting one-way delay over 0.4 s is taken for the clock's.

No fix has been tried since.
