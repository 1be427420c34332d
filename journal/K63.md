# K63: Once a backlog fills two thirds of a disk, only late input is taken and live seconds stall

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. Once a backlog fills two thirds of a disk, only late input is taken and live seconds stall. Input is kept three times, at 75 MB/s a disk. "Not mended", and no disk over 8 GiB was tried. Cases `overload`, `ten-sites`.

No fix has been tried since.
