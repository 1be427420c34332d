# cases-2: nothing is measured across a firewall that changes IP IDs

State: open.

A model tester found it, and read the cause in the code.

- **Promise:** P203, and "Across NAT" in INTERFACE.md. docs/nat.md lists it as a limit (B88, no fix asserted). docs/selection.md:7 names only TCP's IP IDs.
- **Trigger:** a firewall renumbers TCP and gives each IPv4 packet a random ID. Each has 120 random bytes of data, and sampling is 1 in 1.
- **Expected:** 99% decided. **Got:** of 2,400 segments, none delivered or lost. Of 2,400 datagrams, the 43 losses are found, but none is delivered or timed.
- **Cause (read):** TCP's core keeps the ID even where data or timestamps tell segments apart (src/packet/core.cpp:70-79). UDP's core lacks it (line 93), and the two records are recognized as one packet, but only to call it unknown (loss/rewritten.cpp:142-165).
- **Rule:** the captures fit one truth only, so such a packet is delivered. For UDP at 1 in 1 the records already suffice. Sampling would need selection without the ID where the data varies.

**Failed attempt.** The second step of the join paired datagrams by their core alone, if every packet was kept, nothing of their flow crossed unchanged, and no core came twice. The script's 2,400 datagrams then had 1,896 delivered and 43 lost.
But the captures do not fit one truth only. Of 20 queries that were lost, and whose repeats arrived by an untapped way, 18 were delivered with a delay of 1 s. So were 90 of 100 datagrams that a sender sent twice. All had been unknown, so it was not kept.
It did nothing for TCP, whose core holds the ID. Changing that parts old probes from new ones.

**Test.** `tests/finds/nat/firewall_changes_ip_ids.py`. `test_redrawn.py` has the two truths.
