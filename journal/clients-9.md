# clients-9: a probe never reaches a collector whose name's first address drops packets

State: open.

Found by a model tester, who read the cause in the code of 0.5.0. No fix has been tried.

- **Severity:** hang; spooled data never arrives. **Promises:** P25, P31. A lead of probes/FINDS.md.
- **Trigger:** the collectors' names have two addresses, and the probe's packets to the first are dropped, as with a dual-stack name and a site with broken IPv6.
- **Got:** `never_heard` after 75 s, with "it does not answer". The second address is never tried.
- **Cause:** `TlsStream::connect` (src/io/tls_stream.cpp:106) goes to the next address only on a failure. The uplink gives the dial up after a second or two, and each new dial starts at the first address.
