# crowded-rehearsal: two cases of `rehearse` had rows over a minute late, which looked like a regression

State: no broken promise, as far as it could be repeated: the lateness was the rig's.

At 1f826ecb, `second-fault` and `ten-sites` each failed once with rows 72 to 86 s late, on a machine whose cores were running about a third slower than some hours before.

**Wrong guesses.** The fixes since 7510b10 were suspected: the columns of `match/fate`, the recount's queries, a further sync and earlier thinning. At half the load, profiles of both builds differed by 1.5% in all.

**What repeated.** Lateness of that size came back three times, each with the generators and readers confined to too few cores. In the one run where it was looked at, theirs were all at 100% while the collectors' were half idle.
A late generator is a late probe, and a late reader counts as a late collector. At the reference load the rig needs about 15 cores beside the collectors', and `rehearse` leaves it 14 of 32 unless told otherwise.

With `CORES=4`, which gives collectors less and the rig more, live seconds took at most 3.3 s in `second-fault` and 4.6 s in `ten-sites`. Those runs still broke other limits: see [K77](K77.md) and [K78](K78.md).
The first two runs kept no record of each core's use, so the same cause is likely for them, and not shown.

**Test.** None: it is a property of the machine.
