# Copies at hubs

**Problem.** `trace_copies` walked the hubs in one line, and split each hub's sightings at one hop limit. Copies that took two hubs, passed unlike numbers of routers, or began or ended at a hub fell back to the rules for one packet.
That gave false loss, false delivery and wrong delays: assayer-3, -4, -9, -10, -13 and -14. The emulator sends all copies by one hub with one hop limit, so no check saw it.

**Choice.** Each sighting follows one earlier sighting: over a leg on its own carrier, or through its own site's router. A packet has at most 16, so the tracer tries every such reading.
It keeps those with the fewest copies made at hubs, then the fewest legs that lead only back, then the fewest that pass a hub by. A step is timed if they all give it one end, and unknown if they differ on whether it has any.
Adding a case for each shape was the other option, and is how the old code grew.

Two taps that see each other's frames look like copies too. So where `wan` counted one packet, copies need proof: they took different sites, or came to one at different times, or one direction's packets pass one tap and not the other. Without it, the second frame is a repeat.

**Result.** Of 500 random networks in tests/system/test_random_copies.py, about 300 failed before. Now none has a wrong count, fate or delay. In 20, part of a total outage is unknown or among the repeats; in 19 of those, answers pass only the dead carrier.

**Wrong guess.** assayer-13 first passed in full. The evidence was false: the old tracer had credited Blue's arrival to Red's tap, which then seemed to get packets across. An overhearing tap would have shown 100% loss. The tracer now takes the exit that fits the next sighting.

The first version also took a mirror's frames, a hub that turns packets round, and slow twins for copies, and broke five mixes. Where `wan` counted one packet, no tap may now have a habit of copies or see the packet twice, and eight packets of the window must show copies.
