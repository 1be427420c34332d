# rows-8: A heartbeat in a priority class was unknown, or timed against the wrong beat

State: fixed.

A model tester found it, through a cluster. Beside 5 ms of queue in another class all 600 beats were unknown. Beside 40 ms they showed 60 ms for a true 20.

**Cause.** Neighbours of any class narrowed a stream's delay.

**Fix.** If no neighbours share its DSCP and their delays do not fit, the stream goes by its rhythm. If they fit, they decide fates, but give no delay where a whole
number of beats could lie between the two classes. Dropping them outright would have hidden every lost beat of such a stream.

**Cost.** An even heartbeat that is alone in its class, and beats faster than a packet crosses, is no longer timed even with no queue: the captures are the same.

**Test.** `Classes.AHeartbeatIsNotHeldToTheDelaysOfAnotherQueue`.
