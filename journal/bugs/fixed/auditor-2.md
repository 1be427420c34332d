# auditor-2: A 3 s outage on another carrier hid a tap that was dead for 10 minutes

State: fixed.

A model tester found it.

**Cause.** A silent tap was put down to any outage that overlapped it and shared a site with the path.

**Fix.** The outages must cover half of its silence, and not be another carrier's. **Cost.** A tap that stays silent long after the last lost packet is listed beside the outage.

**Test.** `Incidents.ASilentTapIsLeftOutOnlyForAsLongAnOutage`.
