# desk-4: The metric of unavailable time counted seconds twice

State: fixed.

A model tester found it. A collector was paused for 7 s of a 40 s outage, and the sum was 47 s.

**Cause.** An outage lasts through silence, and a collector took every second that it had not committed for silence: another's, or a backlog's.

**Fix.** With each commit, the proposer tells which seconds it has made final since another last committed in the shard. Outages, suspected ones too, last through no others.

**Cost.** Silent seconds at a change of hands are counted by nobody. The API has the exact figure.

**Test.** `Pooling.NoOutageLastsThroughSecondsThatThisCollectorDidNotCount`.
