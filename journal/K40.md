# K40: In a file or stream, a free clock that steps where few packets are sampled gives wrong seconds or counts

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. In a file or stream, a free clock that steps where few packets are sampled gives wrong seconds or counts: 7 of 800 mixes with a free clock, all at 2.5 samples a second.

No fix has been tried since.
