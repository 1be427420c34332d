# K42: Slews still break bounds slightly

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. Slews still break bounds slightly. A clock that drifts one way and slews the other put a variation 10 µs outside, in 1 of 8,000 runs. The first 20 µs of a bow are forgiven by assumption.

No fix has been tried since.
