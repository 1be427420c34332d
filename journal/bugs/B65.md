# B65: an incident that is over can still change

State: open.

Model testers found it: see [incidents-in-flux](incidents-in-flux.md) and [fresh12-4](fresh12-4.md).

**Shows.** 5% loss for 10 s is listed, and is not `ongoing`. Five minutes of 3% loss follow, and the incident is gone. Two collectors' lists can also differ for up to 6 s, since each keeps its own for that long.

**Cause.** A path's usual loss is learnt from the whole hour, later seconds too.

**Fixed.** Later loss can fill the lesson only on a path with little history. With under an hour of it, loss is also held against a first part of the lesson, and the lower rate counts. That part has at least 3,000 samples, and grows as the path's age doubles. The incident above now stays as it was.

**Failed attempt.** Learning only from earlier time. Eight days of `incidents_bench` scored the same, but one of the 20 spates in `Incidents.LossThatIsSpreadOverASitesThinPathsIsOne` was missed. It would also make loss in a path's first minute usual for good.

**Measured.** 400 made-up first hours, at 3 to 3,000 samples a second and 0.1% to 3% of background loss. The 200 with nothing planted had 76 invented incidents before and after, all at 1% or more. Of 600 planted losses, 415 were found before and 416 after.

**Cost.** Up to seven more passes over a path's first hours.

**Left.** An incident within a path's first 3,000 samples can still go, and one near the threshold can move or go until its hour is over. Two collectors' lists can differ for 6 s. A finished `blind_tap` can gain a path that works in bursts, once that sends again: seeds 48203 and 48406 of `load.py --plan probes` had that. Until then `is_a_ragged_end` takes a brief spell after the path's last sample for the end of a capture, and one path's trace cannot tell the two apart. That has a test in `tests/known/test_readers_left.py`. `test_b65_an_incident_in_a_paths_first_3000_samples_stays_as_it_was`, in `tests/known/test_open_reports.py`, is expected to fail.

**Tests.** `tests/system/test_lasting_incidents.py`, and `Incidents.LaterLossOnANewPathLeavesAnEarlierBurstAsItWas`.
