# retry-11: Packets that pass the first tap twice, between one and two trips apart, were false loss

State: fixed.

A model tester found it in the fix of [rematch-1](rematch-1.md). With 30% of packets seen again 30 ms later on a 20 ms path, 4,831 of 16,000 were lost where none was.

**Cause.** Their flows' other packets pass once, so they were taken for retransmissions. And a repeat that may be a copy kept its packet from being lost only within 20 ms.

**Fix.** Loss that takes so many first tries would take some retransmissions too. Where 16 or more of those are to be expected, and hardly any is seen, the repeats are unknown.
A repeat that may be a copy now guards its packet for 100 ms.

**Cost.** Such copies count in `sent` as unknown packets ([K26](K26.md)). Short bursts of real loss that spare every retransmission can be unknown too.

**Left.** A few such repeats are still just what loss and retransmission look like, and read so.

**Test.** `Doubling.ManySuchRepeatsAreLossOnlyIfItTakesSomeOfTheSecondTriesToo`.

**End.** A few packets that pass the first tap again a round trip later are a limit. The product takes them for losses and retransmissions, which are far commoner: `test_a_few_packets_that_pass_the_first_tap_again_look_lost_and_sent_again`.
