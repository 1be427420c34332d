# K94: The simulation times only calm seconds in `mixed`, and keeps collectors' clocks within 20 ms there if probes have no source

State: open.

Recorded from the project's own runs and reading, up to 0.5.0. The simulation times only calm seconds in `mixed`, and keeps collectors' clocks within 20 ms there if probes have no source. It never reaches expiry, packed history, shedding, the 6-hour limits or byte limits. `disaster` keeps etcd. TSan skips it and the cluster's tests.

No fix has been tried since.
