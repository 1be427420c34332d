# tools-14: A lost disk cannot be brought back into a cluster that was restored at other addresses

State: fixed.

Found by a model tester, who read the cause in the code of 0.5.0.

- **Severity:** lost data (the disk is the only copy), a form of operator-2. **Promises:** P147, P148 (runbook: "start one collector on it").
- **Trigger:** the old cluster had four orders. It is restored at other addresses. c1's old disk turns up, and c1 is started on it.
- **Got:** c1 keeps the old charter, dials the old addresses and asks for `recover`. `recover` says that etcd has everything, and `add-collector c1=NEW` waits for ever. 20 of the disk's 32 rows never come back. The others run on, on two copies.

**Fix.** With [operator-2](operator-2.md): a restored cluster's charter takes its version from the time, so it outranks the old disk's. With live probes on real processes, all 20 rows
that only the old disk had came back on all three collectors.

**Test.** `test_an_old_disk_joins_a_cluster_that_was_restored_at_other_addresses`.
