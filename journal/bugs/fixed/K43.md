# K43: A probe with no source that hears only a wrong collector clock follows it and can show false loss

State: fixed.

**Found** in the project's own runs, up to 0.5.0.

**How it showed.** We gave the simulation a mode, `split`: two collectors 3 s apart, with one site's probes reaching only the first.
18 of the first 30 seeds failed, 15 of them with false loss, mostly where traffic begins or ends.

**Cause.** A pong gave a time and nothing more. The probe stated half a round trip as its error, though the collector knew that no
other bore its time out. The matcher then measured the loss wait between two axes that were 3 s apart.

**Fix.** A pong says whether most collectors have borne its time out. A probe that follows a time which is not confirmed marks its batches
`axis_assumed`, as a file's are, and the matcher already asks those for packets that arrive in time. [Earlier](../../one-wrong-clock.md) we had
turned this down because it changes the link's format, which 0.6.0 changes anyway. Seeds 1 to 150 of `split` pass.

**Cost.** One byte in a pong. While a time is unconfirmed, such a probe's error counts five times, so rows come later, and a long
blackout is `clock_uncertain`. That also holds for a probe that starts while only a minority of right collectors runs, if those
started without the rest.

**Wrong guesses.**

- We first trusted a probe that hears two times, since its error covers both. Once it moves to the second, it no longer does.
- 4 of 140 seeds lacked an empty row in their last second, and we searched the matcher's shortcut for idle lanes. The new mode had read
  its rows before the slow collector had to show that second.

**Left.**

- Rows still fall in the wrong seconds if the time that a probe follows is wrong. With all collectors wrong alike, nothing can show it.
- If most collectors' clocks step together while a probe is cut off, its old time and the others' new one were each confirmed. We did not run that case.
- Two good sources, of which one hears only the wrong collector, give delays with no bound (5 of those 30 seeds). That errs on the safe side, so `split` leaves it out.

**Tests.** `Simulation.KeepsEveryPromiseWhileSitesTakeDifferentTimesFromTwoCollectors`, `ClockVote.Confirms*`, `ClockVote.AConfirmation*`, `CollectorTime.IsUnconfirmed*`.

**What is left is a limit.** A probe with no source makes the same reports under collectors that are all 3 s fast as under right ones 3 s later, also if they are set while it is cut off:
`TwoTimes.CollectorsThatAreAllWrongLookLikeAnotherTimeOfDay`. We weighed two remedies for the cut, and built neither. If a confirmation lapsed, every long outage that cuts a probe off would be unknown.
If the probes that heard the step doubted themselves, one suspended virtual machine would do the same for hours.
