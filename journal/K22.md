# K22: A packet that takes 1.978 s beside its lost twin is reported lost

State: open.

The project's own mixes found it ([missed-twins](missed-twins.md)). Mix 3220032 still fails. No fix was tried this round.
