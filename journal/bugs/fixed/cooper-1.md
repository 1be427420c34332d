# cooper-1: A probe that restarts with an expired certificate exits, and spools nothing

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** lost measurements, which rows name as `not_capturing`.
- **Promise:** P4, and probe.md#starting-and-stopping: a probe that has been let in "spools, and picks up a renewed certificate". It takes a missed renewal and a restart.
- **Shows:** each start exits with 1 until the renewal, and 0 of 30 rows of that time are measured. A probe that only loses its connections has all 30.
- **Cause:** `make_tls_context` (src/io/tls_context.cpp) verifies the process's own certificate, so `open_tls_transport` fails before the rule in `on_distrust` (src/probe/probe.cpp) is reached.
  Likely also: a machine that boots with its clock over a week before the certificate's issue.

**Fix.** A probe whose folder has had orders starts whatever its own certificate's dates say. Collectors still refuse it, so it spools until the renewal. A first start fails as before.

**Tests.** `TlsTransportTest.TurnsAwayAnExpiredCertificateUntilItIsRenewed`, `tests/finds/probes/restart_with_an_expired_certificate.py`.
