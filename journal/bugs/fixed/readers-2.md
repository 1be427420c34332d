# readers-2: a maintenance window counted as downtime

State: fixed.

Found by a model tester. 4 s down at a window's edges counted as 124 s, since its seconds passed for silence within the outage.

Fix: the timeline cuts them out of time before it reckons, so no rule needs to know of them.

Test: `Timeline.SecondsThatAreLeftOutCountInNoState`.
