# K24: A first tap misses a twin and nothing else

State: open.

The project's own mixes found it. The twin is a false duplicate, or delivers a lost packet. No fix was tried this round.
