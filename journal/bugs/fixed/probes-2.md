# probes-2: A mirror that flapped gave false loss

State: fixed.

Found by a model tester. Off for 5 s, on for 0.1 s and off for 3.5 s, it vouched for the second silence, and 1,770 packets were lost.

**Cause.** The silence emptied the window from which the tap's rate is taken, and a burst under 250 ms shows no rate. So the tap passed for a slow one, and two long silences for its habit.

**Fix.** `SilenceWatch` keeps the rate from before a suspect silence while frames come back at about that pace (four or more, at most four times as far apart). Such silences form no habit.
Keeping the rate for a fixed time was considered, but an outage that leaves a tap only slow hellos would then be unknown and not lost.

**Cost.** A tap that was busy, and then sees nothing but short bursts over 3 s apart, does not vouch between them. A return of under four frames still passes for slow traffic, for up to 4 s.

**Tests.** `Returns.AMirrorThatFlapsVouchesForNoneOfItsSilences`, and for the other way `ABusyTapThatIsLeftWithSlowTrafficSoonVouchesAgain`.
