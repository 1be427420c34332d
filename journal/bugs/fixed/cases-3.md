# cases-3: drops at a firewall are reported as a tunnel round the hand-off

State: fixed.

A model tester found it, and read the cause in the code.

- **Promise:** P110, and the meaning of `unseen` in docs/results.md.
- **Trigger:** a firewall between edge and hand-off changes IP IDs, and drops 40% for 3 s. Every packet that leaves the site passes the hand-off's tap.
- **Expected:** no warning, and no `unseen` once the drops end. **Got:** "wan lacks packets from b to a that pass no hand-off's tap, as in a tunnel", though `wan` lacks none. `unseen` is 257 during the drops, and 63 in later seconds in which every packet passed the hand-off. Reports count unseen packets as the carrier's unknown (docs/commands.md; not run).
- **Cause (read):** unseen.cpp:42-46 takes any surplus of the edge's unpaired packets for a bypass, and a drop leaves the same surplus. The census begins before the second (line 23), and its share is dealt out to this second's packets (lines 90-95).
- **Rule:** a packet went round the hand-off only if a later stage got more than the hand-off saw.
- **Elsewhere:** drops at a proxy, or at a tunnel whose addresses are the sites' own.

**Fix.** Where both stages have unpaired packets of one flow, or of as many flows with one address and port, that flow passes the hand-off under other bytes. Its packets are never `unseen`, and stay out of the census.

**Cost.** Two more passes over a window that has packets which the hand-offs lack.

**Test.** `tests/finds/nat/firewall_drops_are_no_tunnel.py`.

**Failed attempt.** One shared address and port was enough at first. A model tester then hid a tunnel behind another host's edited flow to the same server (miller-12).

**Limit.** If the firewall drops over three quarters of a flow for the whole window, its few arrivals count as strays, and the rest may be `unseen` again.
