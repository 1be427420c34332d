# IPFIX's transport

**Problem.** The exporter dialled a TCP receiver that had gone once a second, where RFC 7011 asks for once a minute by default. The templates' interval and the size of
a datagram could not be set.

| Option | Outcome |
|---|---|
| Never dial twice in a minute | Not built. Each restart of a receiver would hold rows for a minute, and the check of [readers-1](bugs/fixed/readers-1.md) restarts one three times in 12 s. |
| A minute after a failed dial, and 1 s after a broken connection, doubling while connections last under a minute | Taken. A receiver that is gone gets 1 dial a minute in place of 60. One that hangs up at once gets 6 in the first 63 s. It is not the RFC's letter, and the manual says so. |

A receiver that takes over a second to restart now waits a minute for its rows, unless `--retry-interval` is lowered. None is lost.

libfixbuf 2.4 fixes a UDP message at 1,420 bytes. So the exporter counts an upper bound on what it has appended, and ends the message itself.

Tests: `Redial`, `test_ipfix_over_tcp_waits_the_retry_interval_after_a_failed_dial`, `test_ipfix_over_udp_keeps_to_the_size_and_repeats_its_templates`.
