# K70: etcd does not read `keys.txt`, so a replaced collector or etcd key still opens etcd, where heads can be rewritten

State: fixed.

Recorded from the project's own runs and reading, up to 0.5.0. etcd does not read `keys.txt`, so a replaced collector or etcd key still opens etcd, where heads can be rewritten. The only cure is a new authority and a restart of everything.

**Shown** on etcd 3.4.23: after a key was replaced, the old one still wrote through all three members, on open and new connections. Deleting
`collector/c1.key` did not even replace that collector's key for etcd.

**Fix.** When a collector or a member is about to get a new key, `certs` and `up` also replace etcd's authority and the collector's key for etcd. Probes do not
hold that authority. etcd reads it only at its start, so `sojourn etcd` stops a member once it has sound files from another, which also ends open connections.

| Not taken | Why, from etcd's source and its issues 4034 and 11555; none was run |
|---|---|
| `--client-crl-file`, `--peer-crl-file` | Checked only when a connection is accepted. They name serial numbers, and 0.5.0 kept no record of earlier renewals' serials. One member without the list lets the old key write to all. |
| Allowed names, or etcd's users | The old and the new certificate have the same name |

**Cost.** Every server needs its new bundle, each member restarts, and a collector cannot commit while its authority is not that of most members.
A key that was replaced under 0.5.0 must be replaced once more.

**Tests.** `test_a_replaced_key_opens_etcd_no_more` and `test_a_renewal_or_a_probes_new_key_leaves_etcds_authority`, in `test_etcd_renewal.py`.
