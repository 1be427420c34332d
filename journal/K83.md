# K83: 1% of the link

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. 1% of the link: the collector's half of a handshake is not paced, nor are copies between collectors behind a measured link. With no `link_mbps`, each probe may send 50 kb/s whatever the link. The bench's relay reads 1.00 to 1.01%, put down to its own stalls.

No fix has been tried since.
