# field-3: `analyze A B` left out QUIC hosts

State: fixed.

Found by a model tester. It found 89 of 1,000 losses, with no warning.

**Cause.** To find which hosts are on which side it compared 20 transport bytes, in which all packets of such a flow are alike.

**Fix.** If some hosts have only repeats, it compares again with all the bytes that both files hold, up to 72.

**Cost.** One more pass over both files in that case.

**Test.** `test_hosts_whose_packets_all_begin_alike_are_not_left_out`.
