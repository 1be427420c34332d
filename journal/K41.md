# K41: False loss beside a step, where a doubling tap steps back or a tap leaks

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. False loss beside a step, where a doubling tap steps back or a tap leaks. Each was seen once, with no fix recorded.

No fix has been tried since.
