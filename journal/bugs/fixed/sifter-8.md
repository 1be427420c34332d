# sifter-8: one host's refusal of a sender hides an outage from another host that wants it

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium: real loss is unknown. It is a regression: 6e212035 passes.
- **Promise:** P197, P198.
- **Shows:** one host reports that it wants every sender, and then another that it excludes one. The carrier drops that sender's 900 packets, and all are `left_group`. A PIM prune of the sender's own tree does the like, though the join for all sources stands.
- **Cause:** `note_sender` (src/probe/seal/group_memory.cpp) lets a first report refuse a sender even if it only restates, and takes no account of a standing join for all sources.

**Fix.** A probe remembers each group's last join for any sender. For 260 s it overrules an answer that excludes one, and a router's prune of a sender's own tree.

**Test.** `tests/finds/multicast/one_host_refuses_a_sender.py`.
