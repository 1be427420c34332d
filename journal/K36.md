# K36: A thin unknown tunnel among much off-lane UDP can be missed, so the tap vouches for frames that it cannot read

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. A thin unknown tunnel among much off-lane UDP can be missed, so the tap vouches for frames that it cannot read. The search was cut from 32 packets a millisecond to 4.

No fix has been tried since.
