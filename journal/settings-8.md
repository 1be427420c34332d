# settings-8: the expiry warning clears while the expiring certificate is still in use

State: open.

Found by a model tester, who read the cause in the code of 0.5.0. No fix has been tried.

- **Severity:** other broken promise. **Promise:** P162.
- **Trigger:** a renewal whose key a collector cannot read. Or (`--etcd`) renew the collectors and forget the etcd bundles.
- **Expected:** the warning stays.
- **Got:** the port serves a certificate with 1 day left, the metric says 730 days, and the status has no warning. The first case logs one line, `keeping the old certificate`.
- **Cause:** `src/io/expiry.cpp` reads the `.pem` on the disk, not the certificate that `TlsContextSource` holds. Nothing watches an etcd member's.
- **Fix:** report the certificate in use, and that of each etcd member connected to.
