# settings-5: faulty renewal files shut everyone out of etcd

State: fixed.

Found by a model tester. Two members were given a key that they could not read. After the next reset of connections no collector reached etcd.

**Cause.** etcd reads its certificate and key at each handshake, and was pointed at the bundle itself.

**Fix.** `sojourn etcd` gives it a copy in memory. The child process that sees to the member's vote now stays, and replaces the copy when the files have changed and pass the checks that collectors apply.

**Cost.** One more small process for each member, and a renewal is taken up half a second later.

**Test.** `tests/system/test_etcd_renewal.py`.
