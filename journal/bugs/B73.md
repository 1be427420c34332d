# B73: A VPN user who has just connected hides an outage

State: fixed for an outage's first 13 s, and open for the rest.

A model found it while tracing false loss. A user connected 5 s before an outage of 30 s, and 4 s of it were found.

**Cause.** A new tunnel is the lane's own if the lane lacks a packet for each frame. Two seconds into an outage, that holds for any tunnel.

**Fix.** `leave_out_other_users` in `whose_tunnel.cpp` looks back 14 s. A tunnel that was as busy while the lane crossed, with no flow staying away, is somebody else's. Now 15 s of the 30 are found, and all of an outage of 12 s.

**Test.** `tests/system/test_vpn_users.py`, with two failovers into that same tunnel. The mixes' VPN users are all there from the start.

**Tried.** Taking the user's rate off the tunnel's gave false loss in 2 of 400 fresh mixes, and an untrue reason in 2 more: seconds in which the lane hardly crossed had counted, and what was left over passed for cover.
Until the lane had to go on crossing after the second that cleared a tunnel, mixes 452000352 and 452000356 had new false loss. The first is now a test.
A thin lane that failed over into a far busier tunnel was lost (miller-1). So a tunnel stays cover if half of the lane could lie in its rise or its noise.
With no check for flows that stay away, one that had shared the tunnel was lost in the outage.

**Left.** A verdict reads no further back, so the finding would have to be saved, as a notice. `tests/known/test_long_doubts.py` shows that. [background](background.md) has B73's other cases.
