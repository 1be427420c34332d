# tools-13: `doctor` passes a bundle that every collector refuses

State: fixed.

Found by a model tester, who read the cause in the code of 0.5.0.

- **Severity:** minor, a wrong answer of a tool. **Promise:** P156 (docs/doctor.md: it fails if a collector "does not complete a TLS handshake").
- **Trigger:** a probe's key was replaced, and its machine still has the old bundle.
- **Got:** "ok" for the secrets and all three collectors, and exit 0. The probe is refused, and logs only "the far end closed the connection". A probe that the cluster's file lacks passes too.

**Cause.** A collector judges the key after the probe's end of the handshake is over. **Fix.** `doctor` sends a ping, and fails if the connection is closed instead.
The pong also shows whether the cluster lists the probe.

**Tests.** `test_a_replaced_key_is_turned_away`, `test_a_removed_probe_gets_no_later_network_file`.
