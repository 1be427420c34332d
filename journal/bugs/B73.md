# B73: A VPN user who has just connected hides an outage

State: fixed for a user who has just connected. [background](background.md) has the other cases.

A model found it while tracing false loss. A user connected 5 s before an outage of 30 s, and 4 s of it were found.

**Cause.** A new tunnel is the lane's own if the lane lacks a packet for each frame. Two seconds into an outage, that holds for any tunnel.

**Fix.** `leave_out_other_users` in `whose_tunnel.cpp` looks back 14 s. A tunnel that was as busy while the lane crossed, with no flow staying away, is somebody else's. Now 15 s of the 30 are found, and all of an outage of 12 s.

**Test.** `tests/system/test_vpn_users.py`, with two failovers into that same tunnel. The mixes' VPN users are all there from the start.

**Tried.** Taking the user's rate off the tunnel's gave false loss in 2 of 400 fresh mixes, and an untrue reason in 2 more: seconds in which the lane hardly crossed had counted, and what was left over passed for cover.
Until the lane had to go on crossing after the second that cleared a tunnel, mixes 452000352 and 452000356 had new false loss. The first is now a test.
A thin lane that failed over into a far busier tunnel was lost (miller-1). So a tunnel stays cover if half of the lane could lie in its rise or its noise.
With no check for flows that stay away, one that had shared the tunnel was lost in the outage.

**Longer outages.** A verdict reads no further back, so a scout saves the finding as a notice that lasts as long as the tunnel is new (`batch/tunnel_user.h`). It holds only while the tunnel grows no busier.
All 6,000 losses of a 30 s outage are found, where 2,800 were. The notice has the form of one that 0.7.0 ignores, so it needs no level. Probes write such notices last and drop them first.

**Not chosen.** Letting a tunnel count as old after 15 s needs no notice. But a flow that had failed over into it would be lost in an outage 45 s sooner.

**Cost.** During an outage beside a new tunnel, a scout reads 14 s of the lane every 4 s.
