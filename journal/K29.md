# K29: An untrue `tap_silent` behind IPsec, in 485 rows

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. An untrue `tap_silent` behind IPsec, in 485 rows. Mix 3219598.

No fix has been tried since.
