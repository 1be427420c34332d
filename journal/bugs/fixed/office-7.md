# office-7: With two taps on one carrier, an outage of 100 s was printed as two, and 200 s

State: fixed.

A model tester found it. A line summed its probes' seconds.

**Fix.** A report's rows bring their outages' times, and time that several share is printed once. The share of time and the outcome were right, and are still over all the probes' seconds. The page says where seconds are summed. No cost.

**Test.** `SlaReport.AnOutageThatTwoTapsOfOneCircuitSawIsOne`.
