# public-3: a group copied into one tunnel for each receiver has delays outside their bound

State: fixed.

A model tester found it, and read the cause in the code.

Wrong answer; plain use. P69, P7; also P218.

- **Trigger:** the source's router sends a GRE copy to each of four receivers over one link, 114 µs apart. Each takes exactly 20 ms.
- **Expected:** 20,000 µs on `wan`, or no delay. The outer address says whose copy each is.
- **Got:** the last receiver has 20,342 ± 41.6 µs in 15 of 15 rows, and that bound is not degraded. Its path has 7,000 `packets` where 2,500 went to it, and 4,500 `duplicates`. The error grows with the receivers, and on slower links.
- **Cause (read):** the inner header gives the flow (`is_carrier`, src/packet/admission.h:87), and the tunnel's destination is dropped. All copies are then owed to every receiver, and the first is timed.
- **Rule:** a copy in a tunnel to one site is that site's. Where copies cannot be told apart, the bound must cover them all.
- **Elsewhere:** one VLAN or label for each receiver; a hub that replicates; a copy that the source never sent, which would be billed to the carrier.

**Fix.** A group's packet that has more frames at one tap than that tap makes of unicast, and than arrive, has no delay from there (`FanOut`). The row has no `packets`. The batch lacks the tunnel's destination, so the script no longer demands a delay; it now checks `packets` instead.

**Test.** `tests/finds/multicast/one_tunnel_for_each_receiver.py`.

**Second fix.** Such copies are no `duplicates`. A tap passes for one that doubles only if its other records show that. The test is in `test_owed_copies.py`.
