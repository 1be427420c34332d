# rows-1: A second sighting over 1 ms later gave false loss, double counts and wrong delays

State: fixed.

A model tester found it, through a cluster: a mirror of both sides of a queue, a one-armed firewall, or two taps in a row. Up to all of a row was lost.

**Cause.** As [rows-2](rows-2.md), but the hop limit does not fall, or the second sighting is another probe's.

**Fix.** `twins/doubling.cpp` replaces `probes_that_copy` and its 1 ms. Repeats that arrive once are copies if the packets before and after them in their flows
do the same. Quiet flows borrow that verdict from the others, or have it if repeats that beat the round trip far outnumber loss. A stream is judged by its own pairs.
It costs a pass over the window's first-stage records in a second that has such repeats.

**Wrong guesses.**

- *A flow whose packets in the window all repeat is doubled.* That missed a detour that begins in the window, and counted one outage's retransmissions as votes for each other.
- *Repeats within 10 ms that arrive once are copies.* The `retransmissions` scenario repeats lost packets within 0.05 ms, and got false duplicates. They must now outnumber slower ones.
- *Two single frames at a doubling tap are one packet.* While it overruns they may be twins: 8 of 1,200 mixes went wrong until that time was left out.

**Left.** In 150 random networks of this kind, with loss, twins and retransmissions beside the trigger, false losses fell from 59,525 to 288, and runs with any from 52 to 14.
Most of the rest are quiet flows whose second sighting comes a round trip late, which is just what a retransmission looks like. Those figures predate the last changes to [rows-2](rows-2.md).
With a doubled tap added to 401 mixes of three other faults, 77 still have a wrong row. In 63 of them the copies keep their hop limit, and in 31 of those they trail by up to 50 ms.
docs/identical-packets.md lists the limits.

**Tests.** `Doubling.*`.

**End.** A few packets that pass the first tap again a round trip later are a limit. The product takes them for losses and retransmissions, which are far commoner: `test_a_few_packets_that_pass_the_first_tap_again_look_lost_and_sent_again`.

Such repeats now count as copies only on proof: see [copies or resends](../../copies-or-resends.md). The few that look lost stay so, since to doubt them would hide every loss that is followed by a resend.
