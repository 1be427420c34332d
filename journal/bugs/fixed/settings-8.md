# settings-8: the expiry warning clears while the expiring certificate is still in use

State: fixed.

Found by a model tester, who read the cause in the code of 0.5.0.

- **Severity:** other broken promise. **Promise:** P162.
- **Trigger:** a renewal whose key a collector cannot read. Or (`--etcd`) renew the collectors and forget the etcd bundles.
- **Expected:** the warning stays.
- **Got:** the port serves a certificate with 1 day left, the metric says 730 days, and the status has no warning. The first case logs one line, `keeping the old certificate`.
- **Cause:** `src/io/expiry.cpp` reads the `.pem` on the disk, not the certificate that `TlsContextSource` holds. Nothing watches an etcd member's.

**Fix.** The watch reads the TLS context that the process uses. A collector also opens a connection to each etcd member once a minute, and counts the certificate that it is shown.

**Tests.** `ExpiryTest.TheWarningStaysUntilARenewalIsInUse`, `test_a_collector_warns_of_an_etcd_member_that_a_renewal_passed_by`.
