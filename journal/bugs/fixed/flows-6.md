# flows-6: one-way traffic through a hub's NAT was all lost

State: fixed.

Found by a model tester. All 10,000 packets arrived, and all were lost in `wan`.

**Cause.** The hub's address put them on the hub's own lane. Their first lane then had neither a stranger nor a trace.

**Fix.** What a probe exchanges with a hub leaves a `transit` trace too. Its digest is marked with the hub and the direction, so only lanes through that hub find it. The format is unchanged, and earlier collectors ignore such traces.

**Cost.** In a network with a `via`, about 6 bytes for each such sample, up to a 32nd of the report budget. Under `auto`, samples make way for them.

**Test.** The two tests of a hub's NAT in `test_nat_loss.py`.

**Rejected.** Reading the hub's lane would let the packets be paired, but another collector may hold that lane.

**Second fix.** Beside much other traffic with the hub, traces were shed, and a quiet translated path left none. Each service of each of the hub's addresses now keeps one in every batch (`test_a_quiet_flow_through_the_nat_of_a_busy_hub_is_not_lost`).

**Third fix.** A quiet flow was still lost if the NAT gave it the address and service of a far busier sender, which crowded out its traces. The rule for [assayer-6](assayer-6.md) now asks the hub about a server whose flows vanish whole. The test is the last in `test_redirected.py`, where 10 of 16 packets were lost.

**Limit.** That takes two samples in a window, and other packets that cross.
