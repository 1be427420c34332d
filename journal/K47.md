# K47: One variation beyond its bound, at a probe placed 3 s off among identical packets, could not be replayed or explained

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. One variation beyond its bound, at a probe placed 3 s off among identical packets, could not be replayed or explained.

No fix has been tried since.
