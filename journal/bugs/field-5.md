# field-5: Checksum offload at the sender hides the loss of a flow with constant first bytes

State: open.

Found by a model tester, who read the cause in the code of 0.5.0.

- **Severity:** wrong answer (hidden loss), in a narrow case. **Promise:** P42.
- **Trigger:** a capture on the sender, with unfinished UDP checksums and a snap length of 256. One IPv6 flow begins each datagram with the same 80 bytes.
  The packets differ within the captured bytes.
- **Expected:** 85 lost and none unknown, as with finished checksums or with whole frames (`--whole`).
- **Got:** 53 lost, and 537 unknown as `identical_packets`. The 32 that are not found equal that flow's true losses.
- **Cause:** src/packet/invariant.cpp:42 uses the checksum field of a cut frame as it stands.

**Mended in `analyze`.** Once three cut datagrams hold just the pseudo-header's sum, all captures take the check of UDP over the bytes that all hold. The script finds its 85 losses
(`test_a_senders_unfinished_checksums_hide_no_loss_in_frames_that_are_cut`). Datagrams that differ only beyond those bytes are then identical.

**Open.** Probes cannot agree on such a length, so a file or stream with a snap length still hides this loss in a cluster. So does any other junk in the field, in `analyze` too.

**Failed attempt.** Every probe took UDP's check over a fixed 128 bytes, which needs no agreement. Each line is a model-made flow of 3,000 packets that loses 60.

| Bytes of payload that never change | Snap lengths | Checksum | Losses found before | With it |
|---|---|---|---|---|
| 80 | 256 and 256 | Junk at the sender | 0 | 60 |
| 200 | Whole, or 256 and 256 | Finished | 60 | 0 |
| 80 | 160 and 256 | Finished | 60 | 0 |

It hides more than it finds, so it was not kept. A second check in each record would be a change of format.

**Test.** `test_field_5_unfinished_checksums_hide_no_loss`. It once numbered its packets in decimal digits, whose checksums collide, and so failed with finished checksums too.
It now counts in binary, and passes with the attempt above.
