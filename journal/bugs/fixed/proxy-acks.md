# proxy-acks: the ACKs of a TCP proxy read as lost

State: fixed.

A model tester put an accelerator at each end of a 300 ms link. Nothing was dropped, and 540 of 900 ACKs read as lost.

**Cause.** Cover had to come after a packet left. But the proxy at the client's end sends its ACK 300 ms before the server sends the one that it stands for, so the last of each burst had none.

**Fix.** A TCP server of which nothing crosses either way has no loss within the loss wait of one of its strangers, before or after. See [a loss needs a control](../../a-loss-needs-a-control.md).

**Test.** `test_the_acks_that_a_tcp_proxy_sent_ahead_of_the_server_are_not_lost`.
