# readers-1: IPFIX over TCP skipped pages when its receiver restarted

State: fixed.

Found by a model tester. The first write to a closed connection succeeds, and the cursor was saved after it.

Fix: the exporter waits until its bytes are acknowledged, and connects again. The cursor stays 3 s behind, and a reset goes back to it. A receiver that closed in good order gets no repeats.

Cost: up to 3 s of rows come twice after a reset or a restart. TCP cannot prove what was read, so rows that a receiver left unread for longer die with it.

Test: `test_ipfix_over_tcp_sends_again_what_a_receiver_did_not_read`.
