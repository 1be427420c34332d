# B65: an incident that is over can still change

State: fixed.

Model testers found it: see [incidents-in-flux](incidents-in-flux.md) and [fresh12-4](fresh12-4.md).

**Shows.** 5% loss for 10 s is listed, and is not `ongoing`. Five minutes of 3% loss follow, and the incident is gone. Two collectors' lists can also differ for up to 6 s, since each keeps its own for that long.

**Cause.** A path's usual loss is learnt from the whole hour, later seconds too.

**Fixed.** Later loss can fill the lesson only on a path with little history. With under an hour of it, loss is also held against a first part of the lesson, and the lower rate counts. That part has at least 3,000 samples, and grows as the path's age doubles. The incident above now stays as it was.

**Failed attempt.** Learning only from earlier time. Eight days of `incidents_bench` scored the same, but one of the 20 spates in `Incidents.LossThatIsSpreadOverASitesThinPathsIsOne` was missed. It would also make loss in a path's first minute usual for good.

**Measured.** 400 made-up first hours, at 3 to 3,000 samples a second and 0.1% to 3% of background loss. The 200 with nothing planted had 76 invented incidents before and after, all at 1% or more. Of 600 planted losses, 415 were found before and 416 after.

**Cost.** Up to seven more passes over a path's first hours.

**Then.** An incident is `provisional` until its hour is final, and a blind spell after a path's last sample looks no further than that ([the journal](../../incidents-that-say-what-they-lack.md)).

**Last.** On thin paths that always lose 2%, 17 differences among 1,027 final incidents remained. Bursts are now sought hour by hour, and an incident stays provisional while trouble that overlaps it does ([the journal](../../final-figures-that-stay.md)). None of 7,347 changes.

**Tests.** `tests/system/test_lasting_incidents.py`, `Incidents.LaterLossOnANewPathLeavesAnEarlierBurstAsItWas` and `IncidentErrors.NorOnThinPathsThatAlwaysLoseTwoPercent`.
