# K71: A removed probe keeps the hash secret, from which every epoch's keys derive, so it can still tell which packets are sampled

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. A removed probe keeps the hash secret, from which every epoch's keys derive, so it can still tell which packets are sampled. It can also deliver reports for the time it was listed. A replaced key works at any machine without the new bundle.

No fix has been tried since.
