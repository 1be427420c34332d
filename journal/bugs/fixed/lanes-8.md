# lanes-8: A trailing tap that lacks one copy in twenty gave false loss

State: fixed.

A model tester found it, in flows too short to show a pattern of their own: 38 of 3,744 lost, where none was.

**Cause.** Below 32 repeats for each lone packet there was no habit, and a repeat that took longer than a trip was then a retransmission. That trip was measured from the second frame, so it was near zero where a packet went on from its first.

**Fix.** Loss and one retransmission take a quarter of the packets at most, so pairs that are two in five are copies. Lone packets measure the trip. Where a third of the prompt repeats beat it, the rest are unknown.

**Failed attempt.** Sparing every pair with one lone neighbour in its flow left 2% of packets unknown. It now takes four, and most of the flow.

**Cost.** With 15 or 40% of packets repeated, the copies count in `sent` as unknown. Before, they gave 5% false loss.

**Test.** `BusyTrailingTap.ThatRepeatsOnlySomePacketsOfShortFlowsGivesNoFalseLoss`.
