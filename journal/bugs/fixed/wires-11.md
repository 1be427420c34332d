# wires-11: A routing loop across the WAN that outlasts the loss wait counted each packet 20 to 30 times

State: fixed.

A model tester found it in the fix of [rows-2](rows-2.md): a subnet with no route bounced between two hand-offs. `ingress` had 7,419 sent for 3,793 packets, and on a 280 ms path some were lost twice.

**Cause.** Behind the WAN a fall in the hop limit was trusted only where most packets fall, since a retransmission may take a longer carrier. So once the source's sighting
had left the window, each lap was a doubtful twin. And a lap at which the probe had forgotten the packet began a new one.

**Fix.** `mark_loops`: a limit that falls three times running is a loop, at any stage. Limits of 30 or less are known exactly, and a forgotten lap is known by its beat. It costs nothing.

**Wrong guess.** Two falls with a forgotten lap between them also describe twins that each pass a router once: 71 of 600 mixes with a doubled tap went wrong.

**Left.** Two looping packets that share a place in the probe's memory evict each other at every lap. At 280 ms, with 175 packets circling, 15 of 173 in `wan` were still too many. At 20 and 50 ms none was.

One of the tester's leads is fixed with it. A few packets that pass the first tap again 1.5 to 4.5 ms later, and go on from there, were lost at their first sighting. A repeat that may be a copy now keeps its packet from being lost.

**Tests.** `Laps.ALoopAcrossTheWanCountsOnceHoweverLongItLasts`, `Laps.OneAtWhichTheProbeHadForgottenThePacketIsKnownByItsBeat`, `Laps.TwinsThatEachHaveOneOnABeatAreNoLoop`, `Doubling.AFewPacketsThatGoOnFromTheirSecondSightingAreNotLostAtTheFirst`.

**End.** The probe's memory has eight places for each digest, and grows with the rate. 5,000 looping packets no longer evict each other: `Repeats.ThousandsOfLoopingPacketsDoNotMakeAProbeForgetEachOther`.
