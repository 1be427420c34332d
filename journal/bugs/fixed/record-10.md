# record-10: A declared clock that was a few seconds off began with a final second of 100% false loss

State: fixed.

A model tester found it on a cluster, with a stream whose stamps were 3 or 5 s fast, or 5 s slow. The next two seconds said `address_moved`.

**Cause.** A probe took a stream's stamps for merely late whenever its machine's clock agreed with the collectors, so it never disputed them. Only the traffic showed the lie, as packets that arrive before they leave,
and those were sought within the window alone. In the first seconds their arrivals lay before it, while the other direction's were found further back and passed for late.

**Wrong guess.** The tester put it down to the 5 s that a probe waits before it disputes ([probes-13](probes-13.md)).

**Fix.** Where traffic runs both ways and none matches, early arrivals are sought as far back as late ones are. And stamps that are ahead of the collectors dispute them, since no writer is early. That also covers one-way traffic,
which was lost for as long as the clock was fast.

**Cost.** A lane on which nothing ever matches, as behind IPsec, reads 4 s further back in both directions.

**Tests.** `Sources.OneThatIsSecondsOffMakesNoLossFromItsFirstSecondOn`, `Sources.AreNotDoubtedWherePacketsAreSecondsLateBothWays` and `Collectors.DeclaredStampsFromTheFutureDisputeThemThoughTheMachineAgrees`.
