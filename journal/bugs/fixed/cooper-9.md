# cooper-9: A renewal drops a collector's further hosts, and readers of its API are locked out

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** other promise, minor.
- **Promise:** P162, and security.md#renewing-and-rotating: "for the same hosts unless you give others". Plain use.
- **Shows:** a collector is in the network file, and `certs --collector` gave it a second host for its API. After a plain `certs`, `status` at that host fails with `certificate verify failed`.
- **Cause:** `holders_in` (src/cli/certs_command.cpp) adds the earlier hosts with `merge`, which passes over a holder that the file has.

**Fix.** A collector keeps its earlier hosts beside the file's, unless `--collector` names it.

**Test.** `tests/finds/cluster/renewal_keeps_further_hosts.py`.
