# tools-14: A lost disk cannot be brought back into a cluster that was restored at other addresses

State: open.

Found by a model tester, who read the cause in the code of 0.5.0. No fix has been tried.

- **Severity:** lost data (the disk is the only copy), a form of operator-2. **Promises:** P147, P148 (runbook: "start one collector on it").
- **Trigger:** the old cluster had four orders. It is restored at other addresses. c1's old disk turns up, and c1 is started on it.
- **Got:** c1 keeps the old charter, dials the old addresses and asks for `recover`. `recover` says that etcd has everything, and `add-collector c1=NEW` waits for ever. 20 of the disk's 32 rows never come back. The others run on, on two copies.
