# witness-of-a-swap: the simulation took probes for witnesses that knew no more than the copy

State: no broken promise: the simulation was wrong.

`simulate --mode restore --seeds 480000019` lost final rows, and nothing named them.

**Cause.** That mode puts back etcd with every disk only if the probes have heard of later blocks than the copy has, as the fault model asks. It counted the copy's blocks by the collectors' word. etcd had taken a sixth, whose answer a cut held up, and the probes knew of six.

**Fix.** It counts those in etcd's copy too. 89 of 120 seeds still lose etcd with every disk, and none fails.

**Wrong guess.** We first suspected that `recover` had let the collector start before it heard a probe.
