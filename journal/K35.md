# K35: A bursty tap can be blind for about a second unnoticed, which reads as loss unless a later stage catches it

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. A bursty tap can be blind for about a second unnoticed, which reads as loss unless a later stage catches it.

No fix has been tried since.
