# operator-11: The old machine of a moved collector knocked the real one out

State: fixed.

A model tester found it, on real processes. The two displaced each other's connections, and with a third collector stopped nothing turned
final.

**Cause.** Any connection under a member's name replaced those that were held.

**Fix.** A collector answers a hello with its own, so the dialler learns which process is at the seat's address. A hello from another makes
it dial once more, since the member may have restarted. If that is not so, the other is turned away from then on. Two simpler rules were
dropped. A collector cannot compare its own address with its seat's, behind NAT or on 0.0.0.0. And letting no newcomer displace a peer in
reach leaves the two to race whenever the real one is not.

**Cost.** The peers lose the real collector for a moment each time that the old one starts.

**Test.** `Changes.AProcessThatOnlyHasAMembersNameDoesNotDisplaceIt`.
