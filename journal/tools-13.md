# tools-13: `doctor` passes a bundle that every collector refuses

State: open.

Found by a model tester, who read the cause in the code of 0.5.0. No fix has been tried.

- **Severity:** minor, a wrong answer of a tool. **Promise:** P156 (docs/doctor.md: it fails if a collector "does not complete a TLS handshake").
- **Trigger:** a probe's key was replaced, and its machine still has the old bundle.
- **Got:** "ok" for the secrets and all three collectors, and exit 0. The probe is refused, and logs only "the far end closed the connection". A probe that the cluster's file lacks passes too.
