# fresh1-1: A few local datagrams to the same port hid a thin flow's real loss

State: fixed.

Found by a model tester. The later mend of [lanes-10](lanes-10.md) caused it: it compared only the numbers of missing packets and of local frames.

**Fix.** Each of the port's missing packets must have such a frame in the slots when it was due. So a probe waits only 150 ms for an answer.

**Cost.** A lone loss is still `inconclusive` if such a frame comes within about half a second of it, as a proxy's would.

**Test.** `test_local_logging_at_other_times_hides_no_thin_flows_loss`.
