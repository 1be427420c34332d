# K101: A source or declared clock is wrong by less than the path's delay, a declared minimum delay is false, or the kernel stamps over 20 µs late

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. A source or declared clock is wrong by less than the path's delay, a declared minimum delay is false, or the kernel stamps over 20 µs late: delays outside their bound.

No fix has been tried since.
