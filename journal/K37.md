# K37: One standby with no steady frames makes all loss into its site unknown

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. One standby with no steady frames makes all loss into its site unknown. Packets that take an untapped way into a site read as lost.

No fix has been tried since.
