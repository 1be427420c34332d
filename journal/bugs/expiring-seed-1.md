# expiring-seed-1: The simulation damaged every copy of a roll-up

State: the simulation was wrong.

`Simulation.MinutesOutliveTheirSeconds` failed once its seed had shifted. Within 80 s, flipped bytes hit the same pack of minutes on all three disks. The scrub comes once an hour.
We first suspected the fixes of [cooper-6](fixed/cooper-6.md) and [cooper-7](fixed/cooper-7.md).

**Change.** The loss of every copy is outside the fault model, so a flip now spares a roll-up's last sound copy. The seed and the checks are as they were, and one flip of that run was spared.

The first version never forgot a hit, so it also spared a copy whose partners had been mended or had left the cluster. It now looks at their disks.
