# field-5: Checksum offload at the sender hides the loss of a flow with constant first bytes

State: open.

Found by a model tester, who read the cause in the code of 0.5.0. No fix has been tried.

- **Severity:** wrong answer (hidden loss), in a narrow case. **Promise:** P42.
- **Trigger:** a capture on the sender, with unfinished UDP checksums and a snap length of 256. One IPv6 flow begins each datagram with the same 80 bytes.
  The packets differ within the captured bytes.
- **Expected:** 85 lost and none unknown, as with finished checksums or with whole frames (`--whole`).
- **Got:** 53 lost, and 537 unknown as `identical_packets`. The 32 that are not found equal that flow's true losses.
- **Cause:** src/packet/invariant.cpp:42 uses the checksum field of a cut frame as it stands.
- **Fix:** a field that equals the pseudo-header's sum is unfinished, and could at least be warned of. A check over a fixed number of held bytes would not depend on it.
