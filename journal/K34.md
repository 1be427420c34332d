# K34: In a file or stream, merged frames within 1,500 bytes, and UDP merged at the first tap, can read as loss

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. In a file or stream, merged frames within 1,500 bytes, and UDP merged at the first tap, can read as loss.

No fix has been tried since.
