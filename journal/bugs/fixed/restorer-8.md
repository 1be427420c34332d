# restorer-8: `recover` straight after a new founding did not wait for the probes

State: fixed.

A model tester found it, on real processes. It said that etcd had everything, and the lost time read as no traffic.

**Cause.** With no probe heard nothing looked lost, and only a write-off waited for them.

**Fix.** A collector on a new disk always gives the probes their 10 s from its start.

**Cost.** `recover` in a cluster's first 10 s waits while a probe is not heard.

**Test.** `EmptyDisks.WaitForTheProbesIfRecoverComesAtOnce`.
