# clients-9: a probe never reached a collector whose name's first address drops packets

State: fixed.

A model tester found it with a name of two addresses, as with a dual-stack name and broken IPv6. The probe was `never_heard` after 75 s.

**Cause.** A dial went to the next address only on a failure. The uplink gives a dial up after a second or two, and each new one began at the first address.

**Fix.** `look_up` gives a name's addresses in the order of their last failed or abandoned dial. It costs the first dial's time-out, once.
Racing the addresses was rejected, since a thin link's budget has room for one dial at a time.

**Test.** `TlsTransportTest.AfterADialThatWasNotAnsweredTheNextBeginsAtTheNamesOtherAddress`. The tester's script holds.
