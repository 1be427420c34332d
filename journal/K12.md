# K12: A stream's frames arrive and are thrown away

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. A stream's frames arrive and are thrown away: all but the last 6 s of its writer's first stall over 6 s, and most of a start that is over 5 s late beside a running partner.

No fix has been tried since.
