# probes-13: A source 37 s off gave 100% loss beside another source

State: fixed.

Found by a model tester.

**Cause.** `axes_differ` heeded a probe's dispute of the collectors only if some probe had no source.

**Fix.** Batches now say when the source confirms the collectors' time. A dispute at one end and a confirmation at the other make missing packets `clock_uncertain`, unless others arrive in time.
The same mistake gave delays a tight bound when a source was wrong by less than the loss wait, with traffic one way. Such a pair now has no bound, and the status names the source.
The first try took any probe that did not dispute for one that agreed. An existing test showed that this hides an outage when the collectors are wrong and one probe has not heard them.

The second took any dispute for a wrong source, and the simulation then flagged good clocks in 3 of 400 seeds, where one probe had heard a collector's passing mistake. Now the collectors must have given one time for 5 s,
and still give it, so a wrong source keeps its bound for the probe's first 5 s, and while no collector is in reach.

**Cost.** One byte in a batch's header. In the tester's run some rows still name the healthy tap with `tap_missed_packets`, as K28 does.

**Tests.** `Sources.*` in `clock_agreement_test.cpp`.
