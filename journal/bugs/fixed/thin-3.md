# thin-3: a probe's warnings took its reports to twice the 1%

State: fixed.

A model tester found it with three warnings and no fault: 1.97% of 5 Mb/s in 100 ms, every second, and 1.38% of 10 Mb/s.

**Cause.** Each second's status carried every warning's text in a ping, and pings do not wait for the pacer.

**Fix.** Texts that are long for the link go apart, in paced pieces, and only when they change or the probe moves. The collector adds them to each status. A probe that ends waits until they have gone.

**Cost.** The report link has a new message, which a collector must know: upgrade collectors first. On a thin link a warning or a clock's problem shows a second or two later, and is missing for as long after a failover.

**Tests.** `Links/WarningsTest`.
