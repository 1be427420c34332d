# B99: A certificate that expired kept its open connections

State: fixed, but for what the fault model leaves out.

From the project's own list. Expiry was checked only in the handshake.

**Fix.** Collectors check it every 3 s, beside the check for replaced keys. Probes do not: one whose clock is far off must still be able to say so.

**Cost.** A missed renewal now stops reports when the certificate expires, and not at the next restart. Probes spool meanwhile ([cooper-1](fixed/cooper-1.md)).

**The rest** is no fault of this kind. Members that lie are outside the fault model, and encrypting files is left to the disk.

**Test.** `TlsTransportTest.ClosesAnOpenConnectionOnceItsCertificateHasExpired`.
