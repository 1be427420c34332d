# public-2: a PIM prune inside GRE is not read, so a leave is false loss

State: fixed.

A model tester found it, and read the cause in the code.

Wrong answer; plain use. P197, P98, P1.

- **Trigger:** multicast crosses the WAN in GRE between the sites' routers, and the receiver prunes inside that tunnel. The source's edge still sees the feed.
- **Expected:** `left_group`, as with no GRE. Both hand-offs see the prune, so this is not B23.
- **Got:** all 278 samples after the prune are lost, and 4,796 at 1 in 1.
- **Cause (read, and confirmed by input):** only the slow path reads a tunnelled message (src/packet/admission.cpp:97). A plain PIM packet takes the quick one, `add_inner` in sampler.cpp and `admit_ordinary` (admission.h:63-71), which counts it as the tunnel's flow and returns. With `--ip-option` the same prune takes the slow path, and the rows are right.
- **Rule:** the quick and slow paths give the same evidence for a frame.
- **Elsewhere:** joins in a tunnel, which would leave real loss hidden after a leave, and choose the carrier; other tunnels; all else that only `admit` notes.

**Fix.** A tunnelled IGMP, MLD or PIM message takes the slow path.

**Test.** `tests/finds/multicast/prune_inside_gre.py`.
